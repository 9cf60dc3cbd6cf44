package dev.pulsecache.protocol;

import java.util.Arrays;

/**
 * Why a result is revoked. It travels up with the invalidations, for statistics only.
 *
 * @param key the start of the written store key, or empty for any other cause
 */
@SuppressWarnings("ArrayRecordComponent") // The key is shared, not copied.
public record Revocation(FillCause cause, byte[] key) {
  public static final int MAX_KEY_BYTES = 128;

  public static final Revocation UNKNOWN = new Revocation(FillCause.UNKNOWN);
  public static final Revocation EVICTED = new Revocation(FillCause.EVICTED);
  public static final Revocation CLEARED = new Revocation(FillCause.CLEARED);
  public static final Revocation LINK_LOST = new Revocation(FillCause.LINK_LOST);
  private static final Revocation DEPENDENCY_EVICTED = new Revocation(FillCause.DEPENDENCY_EVICTED);

  private Revocation(FillCause cause) {
    this(cause, new byte[0]);
  }

  public static Revocation ofWrite(byte[] key) {
    return new Revocation(
        FillCause.WRITTEN, key.length > MAX_KEY_BYTES ? Arrays.copyOf(key, MAX_KEY_BYTES) : key);
  }

  /** Returns why the results that depend on the revoked one are revoked. */
  public Revocation toDependent() {
    return cause == FillCause.EVICTED ? DEPENDENCY_EVICTED : this;
  }

  /** Omits the key, which may hold user data. */
  @Override
  public String toString() {
    return cause.name();
  }
}
