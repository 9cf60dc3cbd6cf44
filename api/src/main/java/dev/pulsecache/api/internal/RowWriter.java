package dev.pulsecache.api.internal;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a put tells the store about its Java type, so that the store can refuse it or complete it
 * without the application's classes. See journal/row-stamps.md.
 *
 * @param stamp {@link RowStamp#NONE} if the writer sends none, which skips the checks
 * @param schema the text of a {@link RowSchema}, or null if the put replaces all fields
 * @param shape the text of a {@link RowShape}, or null unless the fingerprint is the plain one
 */
public record RowWriter(RowStamp stamp, @Nullable String schema, @Nullable String shape) {
  private static final ParseCache<RowSchema> SCHEMAS = new ParseCache<>(RowSchema::parse);
  private static final ParseCache<RowShape> SHAPES = new ParseCache<>(RowShape::parse);

  /**
   * Returns the value to store in place of {@code stored}, or null to delete the row. A delete
   * needs only a version that is not older.
   *
   * @param stored null if the row is absent, or if this writer has no schema, shape or build
   * @throws TypeConflictException if the write could lose data
   */
  public byte @Nullable [] replaceValue(
      String tableName,
      RowStamp storedStamp,
      byte @Nullable [] stored,
      byte @Nullable [] replacement) {
    if (replacement == null) {
      if (!stamp.equals(RowStamp.NONE)) {
        stamp.checkVersion(storedStamp, tableName);
      }
      return null;
    }
    if (!Arrays.equals(stored, replacement) || !stamp.hasTypeOf(storedStamp)) {
      checkRow(tableName, storedStamp, stored);
    }
    if (schema == null) {
      return replacement;
    }
    RowSchema fields = SCHEMAS.getParsed(schema);
    if (stored != null && !stamp.hasTypeOf(storedStamp)) {
      fields.checkRemovals(stored, replacement);
    }
    return fields.mergeUnknownFields(stored, replacement);
  }

  /** Throws {@link TypeConflictException} unless this writer may replace the stored row. */
  void checkRow(String tableName, RowStamp storedStamp, byte @Nullable [] stored) {
    if (stamp.equals(RowStamp.NONE)) {
      return;
    }
    stamp.checkType(storedStamp, tableName);
    String mismatch =
        shape != null && stored != null && stamp.hasTypeOf(storedStamp)
            ? SHAPES.getParsed(shape).findMismatch(stored)
            : null;
    if (mismatch != null) {
      throw stamp.createConflict(tableName, mismatch);
    }
  }

  /**
   * Returns the stamp of the row after this writer has replaced {@code stored} by {@code
   * replacement}. It names each service's latest build that may have added a member.
   *
   * @throws TypeConflictException if the write removes a member that a later build wrote
   */
  public RowStamp computeStamp(
      String tableName, RowStamp storedStamp, byte @Nullable [] stored, byte[] replacement) {
    if (stored != null && mayPredateRow(storedStamp)) {
      FieldPath removed = RemovedFields.findCertainRemoval(getFields(), stored, replacement);
      if (removed != null) {
        throw createRemovalConflict(tableName, removed);
      }
    }
    return mergeStamps(storedStamp, stored, replacement);
  }

  /** Returns whether a later build of this writer's service may have written the row. */
  boolean mayPredateRow(RowStamp storedStamp) {
    if (stamp.builds().isEmpty() || !stamp.hasTypeOf(storedStamp)) {
      return false;
    }
    RowBuild build = stamp.builds().getFirst();
    RowBuild storedBuild = storedStamp.findBuildOfService(build);
    return storedBuild != null && build.mayPredate(storedBuild);
  }

  TypeConflictException createRemovalConflict(String tableName, FieldPath removed) {
    return new TypeConflictException(
        ("the write removes the member '%s' from a row of table %s, which a later build of the"
                + " application wrote; finish the deployment or, after a rollback, write with"
                + " version %d")
            .formatted(removed, tableName, stamp.version() + 1L));
  }

  /** Like {@link #computeStamp}, but permits every removal. It keeps other services' builds. */
  RowStamp mergeStamps(RowStamp storedStamp, byte @Nullable [] stored, byte[] replacement) {
    if (storedStamp.builds().isEmpty() || !stamp.hasTypeOf(storedStamp)) {
      return stamp;
    } else if (stamp.builds().isEmpty()) {
      return storedStamp;
    }
    RowBuild build = stamp.builds().getFirst();
    RowBuild storedBuild = storedStamp.findBuildOfService(build);
    if (storedBuild != null && build.isSameBuild(storedBuild)) {
      return storedStamp;
    }
    boolean isLatest =
        storedBuild == null
            || stored == null
            || !build.mayPredate(storedBuild)
            || (storedBuild.mayPredate(build)
                && RemovedFields.findCertainRemoval(
                        getFields(), /* stored= */ replacement, /* replacement= */ stored)
                    != null);
    return isLatest ? storedStamp.withBuild(build) : storedStamp;
  }

  RowSchema getFields() {
    return schema == null ? RowSchema.CUSTOM : SCHEMAS.getParsed(schema);
  }

  /** Returns whether a put takes time in proportion to the row that it replaces. */
  public boolean parsesStoredRow() {
    return schema != null || shape != null || !stamp.builds().isEmpty();
  }

  public RowWriter withBuild(RowBuild build) {
    return new RowWriter(stamp.withBuild(build), schema, shape);
  }

  public RowWriter withSchema(RowSchema newSchema) {
    return new RowWriter(stamp, newSchema.toString(), shape);
  }
}
