/** Internal: membership, and the choice of an instance for each call. */
@NullMarked
package dev.pulsecache.runtime.routing;

import org.jspecify.annotations.NullMarked;
