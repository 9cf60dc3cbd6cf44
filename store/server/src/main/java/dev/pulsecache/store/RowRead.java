package dev.pulsecache.store;

import dev.pulsecache.protocol.OriginRead;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.store.KeyValue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes the answer to a get or a scan at the moment that the origin manager chooses. */
final class RowRead implements OriginRead {
  private static final byte[] NO_BYTES = new byte[0];

  private final Supplier<byte @Nullable []> source;
  private Status status = Status.OK;

  RowRead(Supplier<byte @Nullable []> source) {
    this.source = source;
  }

  /** Returns the read of a row that falls back to the table's initial value. */
  static RowRead createGet(
      byte[] key, Supplier<byte @Nullable []> storedValue, ApplicationRegistry registry) {
    return new RowRead(
        () -> {
          byte[] value = storedValue.get();
          // KeyValue checks the size of the initial value.
          return value != null ? value : new KeyValue(key, registry.findInitialValue(key)).value();
        });
  }

  @Override
  public byte[] readBody() {
    try {
      byte[] body = source.get();
      status = body == null ? Status.NOT_FOUND : Status.OK;
      return body == null ? NO_BYTES : body;
    } catch (Exception | AssertionError | LinkageError | StackOverflowError e) {
      WriteReply failure = FunctionFailures.describeFailure(e);
      status = failure.status();
      return failure.body();
    }
  }

  @Override
  public Status getStatus() {
    return status;
  }
}
