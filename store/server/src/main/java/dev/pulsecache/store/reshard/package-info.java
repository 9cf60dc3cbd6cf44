/**
 * Internal. Moves partitions between shards, and keeps their layouts consistent. Start at {@code
 * Reshard} for the command and at {@code RangeMove} for the leader.
 */
@NullMarked
package dev.pulsecache.store.reshard;

import org.jspecify.annotations.NullMarked;
