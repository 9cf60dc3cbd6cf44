package dev.pulsecache.store.term;

import dev.pulsecache.store.client.CallExtent;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.client.WriteRequest;
import dev.pulsecache.store.state.RowKey;
import dev.pulsecache.store.state.WriteReply;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A write, from its arrival at the leader until its reply. */
public final class PendingWrite {
  private static final int OPERATION_OVERHEAD_BYTES = 400;

  public final WriteRequest request;
  public final CallExtent extent;
  final int rangeVersion;
  public final List<RowKey> keys;
  public final long sizeBytes;
  public final long deadlineNs;
  public final @Nullable String traceContext;

  /** Answers every attempt that has arrived. */
  public Consumer<WriteReply> responder;

  public boolean isInBatch;
  public long acceptedNs;
  public @Nullable String timedOutFunctionName;

  public PendingWrite(
      WriteRequest request,
      CallExtent extent,
      int rangeVersion,
      long deadlineNs,
      @Nullable String traceContext,
      Consumer<WriteReply> responder) {
    this.traceContext = traceContext;
    this.request = request;
    this.extent = extent;
    this.rangeVersion = rangeVersion;
    this.keys =
        request.operations().stream()
            .map(operation -> new RowKey(operation.operand().key()))
            .distinct()
            .toList();
    this.sizeBytes =
        request.operations().stream()
                .mapToLong(
                    operation -> OPERATION_OVERHEAD_BYTES + operation.operand().getEncodedBytes())
                .sum()
            + countWriterBytes(request);
    this.deadlineNs = deadlineNs;
    this.responder = responder;
  }

  /** The puts of one request share each writer. */
  private static long countWriterBytes(WriteRequest request) {
    return request.operations().stream()
        .flatMap(
            operation ->
                Stream.ofNullable(
                    operation instanceof WriteOperation.Put put ? put.writer() : null))
        .distinct()
        .flatMap(writer -> Stream.of(writer.schema(), writer.shape()))
        .filter(Objects::nonNull)
        .mapToLong(String::length)
        .sum();
  }
}
