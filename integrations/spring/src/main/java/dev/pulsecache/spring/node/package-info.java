/** Internal. The application's instance of the cluster, and its settings. */
@NullMarked
package dev.pulsecache.spring.node;

import org.jspecify.annotations.NullMarked;
