/** Internal: an HTTP/1.1 server on one event loop, with pipelining, limits and graceful drain. */
@NullMarked
package dev.pulsecache.http.server;

import org.jspecify.annotations.NullMarked;
