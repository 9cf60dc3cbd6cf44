package dev.pulsecache.protocol;

/**
 * Why a call had no servable result, so that one was computed and saved. For statistics only. Where
 * none is saved, there is an {@link UnsavedReason} instead.
 */
public enum FillCause {
  /** The invalidation of a dependency named no cause. */
  UNKNOWN,
  /** The manager remembers no earlier result. */
  NEW,
  WRITTEN,
  EXPIRED,
  EVICTED,
  /** A callee or a store leader evicted a dependency. */
  DEPENDENCY_EVICTED,
  SHADOW,
  /** A cache was cleared, here or below. */
  CLEARED,
  /** A link to a dependency was late, closed or idle, here or below. */
  LINK_LOST
}
