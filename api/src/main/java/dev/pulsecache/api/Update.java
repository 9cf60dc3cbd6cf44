package dev.pulsecache.api;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of an {@link UpdateFunction}.
 *
 * @param value the row's new value, or null to delete it. An unchanged value invalidates nothing.
 * @param result what the caller receives
 */
public record Update<V, R>(@Nullable V value, R result) {}
