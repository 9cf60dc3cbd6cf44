/**
 * Internal: the event loop, links, the frame codec and TLS. {@code docs/internals/wire-format.md}
 * specifies the encoding.
 */
@NullMarked
package dev.pulsecache.transport;

import org.jspecify.annotations.NullMarked;
