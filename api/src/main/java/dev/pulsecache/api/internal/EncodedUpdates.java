package dev.pulsecache.api.internal;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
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

  /** The new row, whose {@code value} is null if it is deleted, and the caller's result. */
  @SuppressWarnings("ArrayRecordComponent") // Never modified.
  public record Outcome(byte @Nullable [] value, RowStamp stamp, byte[] result) {}

  private EncodedUpdates() {}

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

  private static OptionalLong findConstantFingerprint(Codec<?> codec) {
    if (codec instanceof JsonCodec<?> json) {
      return json.isPlain() ? OptionalLong.of(json.getFingerprint()) : OptionalLong.empty();
    }
    return CustomCodecTypes.findFingerprint(codec);
  }

  /**
   * Applies {@code function} to the row {@code stored}, which is null if absent.
   *
   * @throws TypeConflictException if the update could lose data
   */
  public static <V, A, R> Outcome applyFunction(
      UpdateFunction<V, A, R> function,
      RowStamp storedStamp,
      byte @Nullable [] stored,
      byte[] argument,
      long argumentFingerprint) {
    RowType<V> rowType = function.table().getRowType();
    rowType.checkRow(storedStamp, stored);
    A decodedArgument = decodeArgument(function, argument, argumentFingerprint);
    Update<V, R> update =
        function
            .body()
            .apply(Optional.ofNullable(stored).map(rowType.getCodec()::decode), decodedArgument);
    byte[] result = function.resultCodec().encode(update.result());
    V value = update.value();
    if (value == null) {
      return new Outcome(null, RowStamp.NONE, result);
    }
    byte[] replacement = JsonCodec.encodeRow(rowType.getCodec(), value);
    RowWriter writer = rowType.createWriter(value);
    writer.stamp().checkType(storedStamp, function.table().getName());
    return new Outcome(writer.mergeUnknownFields(stored, replacement), writer.stamp(), result);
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
      schema.checkNoUnknownField(argument, "the argument of update function " + function.name());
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
