/**
 * Internal. Serves requests: servlet filters, Spring MVC helpers, and {@code LinkServer} for the
 * requests of other services.
 */
@NullMarked
package dev.pulsecache.spring.web;

import org.jspecify.annotations.NullMarked;
