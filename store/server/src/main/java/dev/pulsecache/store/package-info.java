/**
 * One replica of the sharded key-value store. {@link dev.pulsecache.store.StoreNode} is the entry
 * point. This package handles leadership and client links; start at {@code Replica} and {@code
 * LeaderTerm}. Every class here and in the following packages is confined to the process's event
 * loop unless it says otherwise.
 *
 * <ul>
 *   <li>{@code state}: the replicated rows, sessions and layout
 *   <li>{@code read} and {@code write}: the leader's pipelines
 *   <li>{@code term}: what both pipelines share
 *   <li>{@code reshard} and {@code backup}: resharding, backups and restores
 *   <li>{@code bulk}: their access to the rows of remote shards
 *   <li>{@code warmup}: a private shard that makes the JVM compile this code early
 * </ul>
 */
@NullMarked
package dev.pulsecache.store;

import org.jspecify.annotations.NullMarked;
