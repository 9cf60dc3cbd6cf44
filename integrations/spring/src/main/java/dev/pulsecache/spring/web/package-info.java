/** Internal. Servlet filters and Spring MVC helpers that do not depend on a tracked run. */
@NullMarked
package dev.pulsecache.spring.web;

import org.jspecify.annotations.NullMarked;
