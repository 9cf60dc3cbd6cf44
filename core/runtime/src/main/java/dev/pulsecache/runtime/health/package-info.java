/** Internal: which peers and zones get calls, and whether this instance should get any. */
@NullMarked
package dev.pulsecache.runtime.health;

import org.jspecify.annotations.NullMarked;
