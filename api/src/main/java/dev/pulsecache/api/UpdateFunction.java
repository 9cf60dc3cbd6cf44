package dev.pulsecache.api;

import dev.pulsecache.api.internal.EncodedUpdates;
import dev.pulsecache.api.internal.JsonCodec;
import dev.pulsecache.api.internal.RecordPatches;
import dev.pulsecache.api.internal.RowStamp;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A named read-modify-write of one row that runs at the store. Register it with {@link
 * Registry#addUpdateFunction}.
 *
 * @param body maps the current value and the argument to an {@link Update}, or throws {@link
 *     RejectedException}. It must be thread-safe, and may run more than once per write. Other
 *     writes of the row wait for it.
 */
public record UpdateFunction<V, A, R>(
    String name,
    Table<V> table,
    Codec<A> argumentCodec,
    Codec<R> resultCodec,
    BiFunction<Optional<V>, A, Update<V, R>> body) {

  /**
   * Throws {@link IllegalArgumentException} if a field of the argument is not encoded, or if {@code
   * body} uses a record as a patch.
   */
  public UpdateFunction {
    JsonCodec.checkStateIsEncoded(argumentCodec);
    RecordPatches.checkHandler(argumentCodec, body);
    var _ =
        EncodedUpdates.describeCaller(table, body); // Reads the class files before a write does.
  }

  /** Returns a function whose argument and result use {@link Codec#json}. */
  public static <V, A, R> UpdateFunction<V, A, R> of(
      String name,
      Table<V> table,
      Class<A> argumentType,
      Class<R> resultType,
      BiFunction<Optional<V>, A, Update<V, R>> body) {
    return new UpdateFunction<>(
        name, table, Codec.json(argumentType), Codec.json(resultType), body);
  }

  /**
   * Runs the function on encoded values. A null value stands for an absent row. Fields of the row
   * that this version of the table's type does not declare are preserved. Unlike the store, it
   * compares no versions or fingerprints.
   *
   * @throws IllegalStateException if a field of the row or of {@code argument} would be lost
   */
  public Update<byte[], byte[]> applyEncoded(byte @Nullable [] currentValue, byte[] argument) {
    EncodedUpdates.Outcome outcome =
        EncodedUpdates.applyFunction(
            this,
            RowStamp.NONE,
            currentValue,
            argument,
            EncodedUpdates.NO_FINGERPRINT,
            /* caller= */ null);
    return new Update<>(outcome.value(), outcome.result());
  }
}
