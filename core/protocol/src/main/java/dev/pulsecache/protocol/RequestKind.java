package dev.pulsecache.protocol;

/** What a caller asks of the callee. */
public enum RequestKind {
  /** A read whose response the caller wants saved. */
  READ,
  /** A read that may be answered from caches, but whose response must not be saved. */
  READ_UNSAVED,
  /** A read that neither uses nor fills a cache, at any depth. */
  READ_UNCACHED,
  WRITE
}
