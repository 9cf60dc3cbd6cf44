/**
 * Internal. The replicated state of a shard: its rows, sessions and layout, and their encoding in
 * log entries and snapshots. Start at {@code ShardState}.
 */
@NullMarked
package dev.pulsecache.store.state;

import org.jspecify.annotations.NullMarked;
