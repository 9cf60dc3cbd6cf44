package dev.pulsecache.protocol;

/** The time source of one process. Implementations are thread-safe. */
public interface Clock {
  /** Returns a monotonic time that counts suspended time and has an arbitrary origin. */
  long getMonotonicNs();

  /** Returns the wall-clock time since the Unix epoch. It may step in either direction. */
  long getEpochMs();
}
