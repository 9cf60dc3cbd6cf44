package dev.pulsecache.api.internal;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The type that last wrote a row. The store keeps it beside the row's value.
 *
 * @param version the argument of {@code Table.withVersion}
 * @param fingerprint see {@link Fingerprints}. It is {@link #PLAIN_FINGERPRINT} for all plain types
 *     without maps, which can share a version because {@link RowSchema} and {@link RowShape}
 *     protect each of their fields.
 * @param builds for each service that has written the row, its latest build that did, in the order
 *     of their hashes. Empty unless the row has open content and the cluster version is at least 3.
 */
public record RowStamp(int version, long fingerprint, List<RowBuild> builds) {
  public static final int FIRST_VERSION = 1;
  static final long PLAIN_FINGERPRINT = 0;

  /** The stamp of an absent row, and of one written before the store kept stamps. */
  public static final RowStamp NONE = new RowStamp(0, PLAIN_FINGERPRINT);

  /** The most common stamp, which occupies no memory or disk space. */
  public static final RowStamp FIRST_PLAIN = new RowStamp(FIRST_VERSION, PLAIN_FINGERPRINT);

  public RowStamp(int version, long fingerprint) {
    this(version, fingerprint, List.of());
  }

  public RowStamp withoutBuilds() {
    return new RowStamp(version, fingerprint);
  }

  /** Returns a copy in which {@code build} replaces that of its service. */
  RowStamp withBuild(RowBuild build) {
    return new RowStamp(
        version,
        fingerprint,
        Stream.concat(
                builds.stream().filter(other -> other.serviceHash() != build.serviceHash()),
                Stream.of(build))
            .sorted(Comparator.comparingInt(RowBuild::serviceHash))
            .toList());
  }

  /** Returns the build of the service of {@code build}, or null. */
  @Nullable RowBuild findBuildOfService(RowBuild build) {
    for (RowBuild other : builds) {
      if (other.serviceHash() == build.serviceHash()) {
        return other;
      }
    }
    return null;
  }

  /** Returns whether both stamps show a type, and the same one. */
  boolean hasTypeOf(RowStamp other) {
    return version != NONE.version && version == other.version && fingerprint == other.fingerprint;
  }

  /** Explains why a store that keeps no stamps yet refuses a writer of {@code version}. */
  public static String describeUnfinalizedStore(String tableName, int version) {
    return ("table %s has version %d, but the store keeps the versions of rows only after its"
            + " upgrade is finalized; upgrade every process, and run pulse upgrade finalize")
        .formatted(tableName, version);
  }

  /** Throws {@link TypeConflictException} if {@code stored} has a later version. */
  public void checkVersion(RowStamp stored, String tableName) {
    if (version < stored.version) {
      throw new TypeConflictException(
          ("the row of table %s has version %d, and this writer has version %d; finish the"
                  + " deployment, or roll back with Table.withVersion(%d)")
              .formatted(tableName, stored.version, version, stored.version + 1L));
    }
  }

  /** Like {@link #checkVersion}, but also refuses the same version with another fingerprint. */
  void checkType(RowStamp stored, String tableName) {
    checkVersion(stored, tableName);
    if (version == stored.version && fingerprint != stored.fingerprint) {
      throw createConflict(
          tableName,
          "its fingerprint is %x, and this writer's is %x"
              .formatted(stored.fingerprint, fingerprint));
    }
  }

  TypeConflictException createConflict(String tableName, String difference) {
    return new TypeConflictException(
        ("the row of table %s was written by another type with the same version %d (%s); declare"
                + " the newer type's table with Table.withVersion(%d)")
            .formatted(tableName, version, difference, version + 1L));
  }
}
