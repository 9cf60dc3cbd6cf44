/** Internal: an HTTP/1.1 client on an event loop. */
@NullMarked
package dev.pulsecache.http.client;

import org.jspecify.annotations.NullMarked;
