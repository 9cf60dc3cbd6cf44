package dev.pulsecache.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.internal.EncodedUpdates;
import dev.pulsecache.api.internal.JsonCodec;
import dev.pulsecache.api.internal.RowWriter;
import dev.pulsecache.api.internal.UpdateCaller;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Operations that the store applies in order and atomically. All keys must be in one {@linkplain
 * Table#withPartitionParts partition}, whatever the number of shards. Not thread-safe.
 */
@SuppressWarnings("ArrayRecordComponent") // Operations carry encoded values.
public final class Batch {
  /** One step of a batch. A null value stands for an absent row. */
  public sealed interface Operation {
    Key<?> key();
  }

  /** Cancels the batch unless the row holds {@code value}. */
  public record Expect(Key<?> key, byte @Nullable [] value) implements Operation {}

  /** Replaces or deletes the row. {@code source} is the object that {@code value} encodes. */
  public record Put(Key<?> key, byte @Nullable [] value, RowWriter writer, @Nullable Object source)
      implements Operation {
    public Put(Key<?> key, byte @Nullable [] value, RowWriter writer) {
      this(key, value, writer, null);
    }

    /** Creates a put that describes no type, as a delete needs none. */
    public Put(Key<?> key, byte @Nullable [] value) {
      this(key, value, key.getTable().getRowType().createDeleter());
    }
  }

  /** Runs an update function, which is declared for {@code functionTableName}, on the row. */
  public record Apply(
      Key<?> key,
      String functionName,
      byte[] argument,
      long argumentFingerprint,
      String functionTableName,
      @Nullable UpdateCaller caller,
      boolean mustKeepRow)
      implements Operation {
    /** Creates an update whose function is declared for the table of {@code key}. */
    public Apply(Key<?> key, String functionName, byte[] argument, long argumentFingerprint) {
      this(
          key,
          functionName,
          argument,
          argumentFingerprint,
          key.getTable().getName(),
          null,
          /* mustKeepRow= */ false);
    }

    /** Creates an update that describes no type. */
    public Apply(Key<?> key, String functionName, byte[] argument) {
      this(key, functionName, argument, EncodedUpdates.NO_FINGERPRINT);
    }

    public Apply withCaller(@Nullable UpdateCaller newCaller) {
      return new Apply(
          key,
          functionName,
          argument,
          argumentFingerprint,
          functionTableName,
          newCaller,
          mustKeepRow);
    }

    /** Returns an update that the store refuses if the function deletes the row. */
    public Apply withKeptRow() {
      return new Apply(
          key,
          functionName,
          argument,
          argumentFingerprint,
          functionTableName,
          caller,
          /* mustKeepRow= */ true);
    }
  }

  private final List<Operation> operations = new ArrayList<>();

  /** Makes the batch conditional on {@code key} holding {@code expected} (null: being absent). */
  @CanIgnoreReturnValue
  public <V> Batch expect(Key<V> key, @Nullable V expected) {
    return add(
        new Expect(
            key,
            expected == null
                ? null
                : JsonCodec.encodeExpectation(key.getTable().getCodec(), expected)));
  }

  @CanIgnoreReturnValue
  public <V> Batch put(Key<V> key, V value) {
    byte[] encoded = JsonCodec.encodeRow(key.getTable().getCodec(), value);
    return add(
        new Put(key, encoded, key.getTable().getRowType().createWriter(value, encoded), value));
  }

  @CanIgnoreReturnValue
  public Batch delete(Key<?> key) {
    return add(new Put(key, null));
  }

  /** Runs {@code function} on {@code key} and discards its result. */
  @CanIgnoreReturnValue
  public <V, A> Batch update(Key<V> key, UpdateFunction<V, A, ?> function, A argument) {
    EncodedUpdates.checkRowType(function, key.getTable());
    Codec<A> codec = function.argumentCodec();
    return add(
        new Apply(
            key,
            function.name(),
            EncodedUpdates.encodeArgument(codec, argument),
            EncodedUpdates.computeArgumentFingerprint(codec, argument),
            function.table().getName(),
            EncodedUpdates.describeCaller(function.table(), function.body()),
            /* mustKeepRow= */ false));
  }

  public List<Operation> getOperations() {
    return List.copyOf(operations);
  }

  private Batch add(Operation operation) {
    if (!operations.isEmpty()) {
      Key<?> firstKey = operations.getFirst().key();
      if (firstKey.getPartitionHash() != operation.key().getPartitionHash()) {
        throw new IllegalArgumentException(
            "keys %s and %s of one batch are in different partitions; see Table.withPartitionParts"
                .formatted(firstKey, operation.key()));
      }
    }
    operations.add(operation);
    return this;
  }
}
