/** Runs long tasks in bounded slices, so that a large invalidation does not block an event loop. */
@org.jspecify.annotations.NullMarked
package dev.pulsecache.protocol.work;
