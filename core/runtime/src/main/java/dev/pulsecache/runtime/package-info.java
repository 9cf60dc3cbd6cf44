/** Internal: composes one service instance. Applications use {@code dev.pulsecache.api}. */
@NullMarked
package dev.pulsecache.runtime;

import org.jspecify.annotations.NullMarked;
