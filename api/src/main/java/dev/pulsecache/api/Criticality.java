package dev.pulsecache.api;

/**
 * The order in which an overloaded cluster refuses requests, starting with {@link #LOW}. A nested
 * call inherits that of its request, unless its own endpoint's is higher. It never changes a
 * result.
 */
public enum Criticality {
  /** Requests that nobody waits for, such as analytics or prefetching. */
  LOW,

  /** The default of reads. */
  NORMAL,

  /** The default of writes. */
  HIGH,

  /** Requests that must succeed even when the other writes exceed the capacity, such as payment. */
  CRITICAL
}
