package dev.pulsecache.protocol.origin;

/** What an origin has to assume about barriers that its log does not list yet (R22). */
public interface UnloggedBarriers {
  UnloggedBarriers NONE = new UnloggedBarriers() {};

  /** Returns whether another origin may have passed a barrier of {@code key} that still stands. */
  default boolean mayBlockKey(byte[] key) {
    return false;
  }

  /** Returns whether {@code key} may have a change that {@link OriginState} lacks. */
  default boolean mayHaveChangedKey(byte[] key) {
    return false;
  }
}
