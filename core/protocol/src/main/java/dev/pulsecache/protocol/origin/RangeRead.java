package dev.pulsecache.protocol.origin;

/** The source of a scan's answer. */
public interface RangeRead extends OriginRead {
  /** Returns the keys that the scan may read. */
  KeyRange getRequestedRange();

  /** Returns the part of that range that determined what {@link #readBody} has just returned. */
  KeyRange getReadRange();
}
