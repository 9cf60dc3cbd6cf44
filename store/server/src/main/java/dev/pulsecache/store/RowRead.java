package dev.pulsecache.store;

import dev.pulsecache.protocol.OriginRead;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.store.client.KeyValue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes the answer to a get or a scan at the moment that the origin manager chooses. */
final class RowRead implements OriginRead {
  private static final byte[] NO_BYTES = new byte[0];

  private final Supplier<byte @Nullable []> source;
  private final Supplier<@Nullable WriteReply> refusalCheck;
  private Status status = Status.OK;

  RowRead(Supplier<@Nullable WriteReply> refusalCheck, Supplier<byte @Nullable []> source) {
    this.refusalCheck = refusalCheck;
    this.source = source;
  }

  /** Returns the read of a row that falls back to the table's initial value. */
  static RowRead createGet(
      byte[] key,
      Supplier<@Nullable WriteReply> refusalCheck,
      Supplier<byte @Nullable []> storedValue,
      ApplicationRegistry registry) {
    return new RowRead(
        refusalCheck,
        () -> {
          byte[] value = storedValue.get();
          // KeyValue checks the size of the initial value.
          return value != null ? value : new KeyValue(key, registry.findInitialValue(key)).value();
        });
  }

  @Override
  public byte[] readBody() {
    try {
      WriteReply refusal = refusalCheck.get();
      if (refusal != null) {
        return recordFailure(refusal);
      }
      byte[] body = source.get();
      status = body == null ? Status.NOT_FOUND : Status.OK;
      return body == null ? NO_BYTES : body;
    } catch (Exception | AssertionError | LinkageError | StackOverflowError e) {
      return recordFailure(FunctionFailures.describeFailure(e));
    }
  }

  private byte[] recordFailure(WriteReply failure) {
    status = failure.status();
    return failure.body();
  }

  @Override
  public Status getStatus() {
    return status;
  }
}
