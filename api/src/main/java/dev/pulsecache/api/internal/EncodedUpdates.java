package dev.pulsecache.api.internal;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs update functions on encoded values. The row is protected as it is from a put. The argument
 * must have the function's own type, because a field that it lacks would decode as a default, which
 * the function may copy over any field of the row.
 */
public final class EncodedUpdates {
  /** Stands for the fingerprint of a caller that sends none, which skips the comparison. */
  public static final long NO_FINGERPRINT = 0;

  private static final byte DELETED_ROW_MARK = '\r';

  /** The new row, whose {@code value} is null if it is deleted, and the caller's result. */
  @SuppressWarnings("ArrayRecordComponent") // Never modified.
  public record Outcome(byte @Nullable [] value, RowStamp stamp, byte[] result) {}

  private EncodedUpdates() {}

  /** Throws {@link IllegalArgumentException} unless the rows of {@code table} suit the function. */
  public static void checkRowType(UpdateFunction<?, ?, ?> function, Table<?> table) {
    Table<?> own = function.table();
    if (!own.getName().equals(table.getName())
        && !own.getRowType().isSameType(table.getRowType())) {
      throw new IllegalArgumentException(
          ("update function %s is declared for table %s, but the key is in table %s, which has"
                  + " another codec or version; declare a function for that table")
              .formatted(function.name(), own, table));
    }
  }

  /**
   * Throws {@link TypeConflictException} unless the caller has declared the store's {@code
   * function} for the same table.
   */
  public static void checkTable(UpdateFunction<?, ?, ?> function, String callersTableName) {
    if (!function.table().getName().equals(callersTableName)) {
      throw new TypeConflictException(
          ("update function %s is declared for table %s at the store, but for table %s at the"
                  + " caller; give the changed function a new name, and register both until no"
                  + " caller uses the old one")
              .formatted(function.name(), function.table(), callersTableName));
    }
  }

  /**
   * Encodes an argument. That may omit a field, so a mark of the type tells a store that gets no
   * fingerprint that the caller declares the field.
   */
  public static <A> byte[] encodeArgument(Codec<A> codec, A argument) {
    byte[] json = JsonCodec.encodeArgument(codec, argument);
    return codec instanceof JsonCodec<A> own
            && !own.isPlain()
            && JsonTrees.startsWithStructure(json)
        ? MissingArgumentFields.appendTypeMark(codec, json)
        : json;
  }

  /** Returns the fingerprint of the type of {@code argument}, which is the same once decoded. */
  public static <A> long computeArgumentFingerprint(Codec<A> codec, A argument) {
    return findConstantFingerprint(codec)
        .orElseGet(
            () ->
                codec instanceof JsonCodec<A> json
                    ? json.computeFingerprintWithSubtypes(argument)
                    : Fingerprints.combineFingerprints(
                        NO_FINGERPRINT, CustomCodecTypes.streamFingerprints(argument).toList()));
  }

  /** Adds the fields of other versions in {@code row} to {@code result}, which encodes it. */
  private static <V> byte[] completeResult(
      UpdateFunction<V, ?, ?> function, byte @Nullable [] row, byte[] result) {
    RowSchema schema =
        Arrays.equals(row, result) ? null : function.table().getRowType().findSchema(result);
    return schema == null ? result : schema.mergeUnknownFields(row, result);
  }

  /** Returns the result for the caller, in which a row that the function has deleted is marked. */
  public static byte[] markResult(UpdateFunction<?, ?, ?> function, Outcome outcome) {
    byte[] result = outcome.result();
    if (outcome.value() != null
        || !returnsRowType(function)
        || !JsonTrees.startsWithStructure(result)) {
      return result;
    }
    byte[] marked = Arrays.copyOf(result, result.length + 1);
    marked[result.length] = DELETED_ROW_MARK;
    return marked;
  }

  /** Returns whether {@code result} has the mark of {@link #markResult}. */
  public static boolean isDeletedRow(byte[] result) {
    return result.length > 0 && result[result.length - 1] == DELETED_ROW_MARK;
  }

  /** Returns null unless the rows of {@code table} can have open content. */
  public static @Nullable UpdateCaller describeCaller(Table<?> table, Object functionBody) {
    return table.getRowType().mayHaveOpenContent()
        ? new UpdateCaller(FunctionHashes.getHash(functionBody), null)
        : null;
  }

  private static OptionalLong findConstantFingerprint(Codec<?> codec) {
    if (codec instanceof JsonCodec<?> json) {
      return json.isPlain() ? OptionalLong.of(json.getFingerprint()) : OptionalLong.empty();
    }
    return CustomCodecTypes.findFingerprint(codec);
  }

  /**
   * Applies {@code function} to the row {@code stored}, which is null if absent.
   *
   * @param caller null if the caller has no build, or the store keeps none
   * @throws TypeConflictException if the update could lose data
   */
  public static <V, A, R> Outcome applyFunction(
      UpdateFunction<V, A, R> function,
      RowStamp storedStamp,
      byte @Nullable [] stored,
      byte[] argument,
      long argumentFingerprint,
      @Nullable UpdateCaller caller) {
    RowType<V> rowType = function.table().getRowType();
    rowType.checkRow(storedStamp, stored);
    A decodedArgument = decodeArgument(function, argument, argumentFingerprint);
    Optional<V> current = Optional.ofNullable(stored).map(rowType.getCodec()::decode);
    Update<V, R> update = function.body().apply(current, decodedArgument);
    V value = update.value();
    byte[] result = function.resultCodec().encode(update.result());
    if (value == null
        && isSameObject(current.orElse(null), update.result())
        && returnsRowType(function)) {
      // A deleted row that is returned keeps the fields of other versions.
      result = completeResult(function, stored, result);
    }
    Outcome outcome =
        value == null
            ? new Outcome(null, RowStamp.NONE, result)
            : replaceRow(function, storedStamp, stored, value, argument, caller, result);
    if (value != null && returnsRowType(function)) {
      boolean isNewRow = value.equals(update.result());
      if (isNewRow || isSameObject(current.orElse(null), update.result())) {
        result = completeResult(function, isNewRow ? outcome.value() : stored, result);
        outcome = new Outcome(outcome.value(), outcome.stamp(), result);
      }
    }
    if (argumentFingerprint == NO_FINGERPRINT
        && stored != null
        && JsonCodec.findSchema(function.argumentCodec()) != null) {
      MissingArgumentFields.checkNoValueErased(
          function.name(), function.argumentCodec(), argument, stored, outcome.value());
    }
    return outcome;
  }

  /**
   * Throws {@link TypeConflictException} if the row that {@code function} has left differs from
   * {@code expected} only in what the function does not declare. The caller's type may declare it
   * or not, so neither answer is known to be right.
   */
  public static <V> void checkMismatch(
      UpdateFunction<V, ?, ?> function, byte @Nullable [] row, byte @Nullable [] expected) {
    Codec<V> codec = function.table().getCodec();
    if (row != null
        && Arrays.equals(JsonCodec.encodeExpectation(codec, codec.decode(row)), expected)) {
      throw new TypeConflictException(
          ("the batch expects a value after update function %s, but the row of table %s also has"
                  + " fields of another version; test the value in the function")
              .formatted(function.name(), function.table()));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isSameObject(@Nullable Object row, @Nullable Object result) {
    return row == result;
  }

  /** Returns whether the default codec encodes both the rows and the results, as one type. */
  public static boolean returnsRowType(UpdateFunction<?, ?, ?> function) {
    return function.table().getCodec() instanceof JsonCodec<?> rows
        && function.resultCodec() instanceof JsonCodec<?> results
        && rows.getType().equals(results.getType());
  }

  private static <V> Outcome replaceRow(
      UpdateFunction<V, ?, ?> function,
      RowStamp storedStamp,
      byte @Nullable [] stored,
      V value,
      byte[] argument,
      @Nullable UpdateCaller caller,
      byte[] result) {
    Table<V> table = function.table();
    byte[] replacement = JsonCodec.encodeRow(table.getCodec(), value);
    RowWriter writer = table.getRowType().createWriter(value, replacement);
    writer.stamp().checkType(storedStamp, table.getName());
    RowSchema schema = table.getRowType().findSchema(replacement);
    if (schema != null && stored != null) {
      if (schema.hasCustomMapping() && !writer.stamp().hasTypeOf(storedStamp)) {
        var _ =
            CustomFields.permitRemovals(
                schema, table.getCodec(), stored, replacement, "the row of table " + table);
      }
      replacement = schema.mergeUnknownFields(stored, replacement);
    }
    if (caller != null && table.getRowType().hasOpenContent(replacement)) {
      if (caller.build() == null) {
        throw new TypeConflictException(
            "this build cannot write untyped JSON to table %s until the store has registered it"
                .formatted(table));
      }
      writer = writer.withBuild(caller.build());
      boolean isCallersCode = caller.functionHash() == FunctionHashes.getHash(function.body());
      if (stored != null
          && writer.stamp().hasTypeOf(storedStamp)
          && (!isCallersCode || writer.mayPredateRow(storedStamp))) {
        FieldPath removed =
            UpdateRemovals.findBlindRemoval(
                writer.getFields(),
                stored,
                replacement,
                row -> computeRow(function, row, argument));
        if (removed != null) {
          throw isCallersCode
              ? writer.createRemovalConflict(table.getName(), removed)
              : createCodeConflict(function, removed);
        }
      }
    }
    return new Outcome(replacement, writer.mergeStamps(storedStamp, stored, replacement), result);
  }

  private static <V, A> byte[] computeRow(
      UpdateFunction<V, A, ?> function, byte[] stored, byte[] argument) {
    Codec<V> codec = function.table().getCodec();
    V value =
        function
            .body()
            .apply(Optional.of(codec.decode(stored)), function.argumentCodec().decode(argument))
            .value();
    return value == null ? new byte[0] : JsonCodec.encodeRow(codec, value);
  }

  /** Explains why {@code function} may not delete a row that its caller has read. */
  public static TypeConflictException createDeleteConflict(UpdateFunction<?, ?, ?> function) {
    return new TypeConflictException(
        ("update function %s deletes a row of table %s that has fields of another version, and the"
                + " handler may have copied it without them; put the object that it has read, or"
                + " finish the deployment")
            .formatted(function.name(), function.table()));
  }

  private static TypeConflictException createCodeConflict(
      UpdateFunction<?, ?, ?> function, FieldPath removed) {
    return new TypeConflictException(
        ("update function %s removes the member '%s' from a row of table %s, and has other code at"
                + " the store than at the caller; deploy the same build to the replicas and the"
                + " service, or change the object in place so that unknown members remain")
            .formatted(function.name(), removed, function.table()));
  }

  private static <A> A decodeArgument(
      UpdateFunction<?, A, ?> function, byte[] argument, long fingerprint) {
    Codec<A> codec = function.argumentCodec();
    // An argument of another type may not decode.
    findConstantFingerprint(codec).ifPresent(own -> checkFingerprint(function, own, fingerprint));
    A value = codec.decode(argument);
    checkFingerprint(function, computeArgumentFingerprint(codec, value), fingerprint);
    RowSchema schema = fingerprint == NO_FINGERPRINT ? JsonCodec.findSchema(codec) : null;
    if (schema != null) {
      String description = "the argument of update function " + function.name();
      schema.checkNoUnknownField(argument, description);
      if (schema.hasCustomMapping()) {
        CustomFields.checkNoIgnoredField(schema, codec, argument, description);
      }
    }
    return value;
  }

  private static void checkFingerprint(UpdateFunction<?, ?, ?> function, long own, long callers) {
    if (callers != NO_FINGERPRINT && callers != own) {
      throw new TypeConflictException(
          ("the argument of update function %s has another type at the caller (fingerprint %x) than"
                  + " at the store (%x); give the changed function a new name, and register both"
                  + " until no caller uses the old one")
              .formatted(function.name(), callers, own));
    }
  }
}
