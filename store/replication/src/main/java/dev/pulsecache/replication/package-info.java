/**
 * One shard's replicated, durable log of opaque entries. {@link
 * dev.pulsecache.replication.ReplicatedLog} is the entry point; it knows nothing of keys or caches.
 */
@NullMarked
package dev.pulsecache.replication;

import org.jspecify.annotations.NullMarked;
