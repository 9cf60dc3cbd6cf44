/**
 * Internal. Runs the store's code on a private shard, so that the JVM has compiled it before it is
 * needed. Start at {@code WarmUpCluster}.
 */
@NullMarked
package dev.pulsecache.store.warmup;

import org.jspecify.annotations.NullMarked;
