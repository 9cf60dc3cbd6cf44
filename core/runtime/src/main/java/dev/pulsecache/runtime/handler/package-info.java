/** Internal: incoming requests, from admission to the handler's response. */
@NullMarked
package dev.pulsecache.runtime.handler;

import org.jspecify.annotations.NullMarked;
