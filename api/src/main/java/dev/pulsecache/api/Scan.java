package dev.pulsecache.api;

import org.jspecify.annotations.Nullable;

/**
 * A request for one {@link Page} of the rows under a key prefix. Immutable.
 *
 * @param limit the most rows to return, from 1 to {@link #MAX_LIMIT}
 * @param start if not null, earlier keys are left out
 * @param end if not null, this key and later ones are left out
 * @param cursor the {@link Page#nextCursor} of the previous page, or null for the first
 */
public record Scan<V>(
    Key<V> prefix,
    int limit,
    @Nullable Key<V> start,
    @Nullable Key<V> end,
    @Nullable String cursor,
    boolean isDescending) {
  public static final int MAX_LIMIT = 10_000;

  /** Returns a scan of the first page, in ascending key order. */
  public static <V> Scan<V> of(Key<V> prefix, int limit) {
    return new Scan<>(prefix, limit, null, null, null, false);
  }

  public Scan<V> withStart(Key<V> inclusiveKey) {
    return new Scan<>(prefix, limit, inclusiveKey, end, cursor, isDescending);
  }

  public Scan<V> withEnd(Key<V> exclusiveKey) {
    return new Scan<>(prefix, limit, start, exclusiveKey, cursor, isDescending);
  }

  /** A null or empty {@code nextCursor} selects the first page. */
  public Scan<V> withCursor(@Nullable String nextCursor) {
    return new Scan<>(prefix, limit, start, end, nextCursor, isDescending);
  }

  public Scan<V> withDescendingOrder() {
    return new Scan<>(prefix, limit, start, end, cursor, true);
  }
}
