package dev.pulsecache.store;

import dev.pulsecache.protocol.OriginRead;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.store.KeyValue;
import dev.pulsecache.runtime.store.StoreLimits;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes the answer to a get or a scan at the moment that the origin manager chooses. */
final class RowRead implements OriginRead {
  private static final byte[] NO_BYTES = new byte[0];
  private static final int EMPTY_SCAN_BYTES = KeyValue.encodeList(List.of()).length;

  private final Supplier<byte @Nullable []> source;
  private Status status = Status.OK;

  private RowRead(Supplier<byte @Nullable []> source) {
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

  static RowRead createScan(byte[] prefix, RowTable table) {
    return new RowRead(
        () -> {
          List<KeyValue> rows = new ArrayList<>();
          long scanBytes = EMPTY_SCAN_BYTES;
          for (Iterator<KeyValue> scan = table.scanPrefix(prefix).iterator(); scan.hasNext(); ) {
            rows.add(scan.next());
            scanBytes += rows.getLast().getEncodedBytes();
            StoreLimits.checkSize("scan length in bytes", scanBytes, StoreLimits.MAX_SCAN_BYTES);
          }
          return KeyValue.encodeList(rows);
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
