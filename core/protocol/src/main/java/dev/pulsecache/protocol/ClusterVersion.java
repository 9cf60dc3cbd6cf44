package dev.pulsecache.protocol;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * The formats that a cluster may write, oldest first. A process reads all of them.
 *
 * <p>A process's version only rises. Every connection announces it before any data of that version,
 * the receiver adopts it, and a replica syncs it to its disk first. A process has no connection to
 * one that lacks support for its version. So data of a version reaches only processes and data
 * directories that have that version. See docs/operations/upgrades.md.
 */
public enum ClusterVersion {
  /** The formats of commit 2d9a8184. */
  V1(/* wireVersion= */ 3, /* replicationVersion= */ 4, /* diskFormat= */ 4),

  /** Adds the announcement of versions, and the type stamps of rows. */
  V2(/* wireVersion= */ 4, /* replicationVersion= */ 5, /* diskFormat= */ 5),

  /** Adds builds to stamps, two layout rows, store ids on links and process ids in Raft. */
  V3(/* wireVersion= */ 5, /* replicationVersion= */ 6, /* diskFormat= */ 6);

  /** The version of a process until it learns of a later one. */
  public static final ClusterVersion OLDEST = V1;

  public static final ClusterVersion LATEST = V3;

  // Each of these rises with each version, so that it makes an older release refuse.
  private final int wireVersion;
  private final int replicationVersion;
  private final int diskFormat;

  ClusterVersion(int wireVersion, int replicationVersion, int diskFormat) {
    this.wireVersion = wireVersion;
    this.replicationVersion = replicationVersion;
    this.diskFormat = diskFormat;
  }

  /** Throws {@link IllegalArgumentException} unless this release supports {@code number}. */
  public static ClusterVersion fromNumber(int number) {
    return findVersion(ClusterVersion::getNumber, number)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "cluster version is %d, but this release supports %d to %d"
                        .formatted(number, OLDEST.getNumber(), LATEST.getNumber())));
  }

  /** Returns the latest version that this release shares with one that supports {@code number}. */
  public static ClusterVersion findCommonVersion(int number) {
    return fromNumber(Math.min(number, LATEST.getNumber()));
  }

  /** Returns the version whose {@code property} equals {@code value}. */
  public static Optional<ClusterVersion> findVersion(
      ToIntFunction<ClusterVersion> property, int value) {
    return Arrays.stream(values())
        .filter(version -> property.applyAsInt(version) == value)
        .findFirst();
  }

  /** Returns the number that operators see and that connections announce. */
  public int getNumber() {
    return Integer.parseInt(name().substring(1));
  }

  /** Returns the lowest wire version that a link accepts at this version. */
  public int getWireVersion() {
    return wireVersion;
  }

  public int getReplicationVersion() {
    return replicationVersion;
  }

  public int getDiskFormat() {
    return diskFormat;
  }

  public boolean isAtLeast(ClusterVersion other) {
    return compareTo(other) >= 0;
  }
}
