package dev.pulsecache.store;

import dev.pulsecache.store.client.CallExtent;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.client.WriteRequest;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A write, from its arrival at the leader until its reply. */
final class PendingWrite {
  private static final int OPERATION_OVERHEAD_BYTES = 400;

  final WriteRequest request;
  final CallExtent extent;
  final int rangeVersion;
  final List<RowKey> keys;
  final long sizeBytes;
  final long deadlineNs;
  final @Nullable String traceContext;

  /** Answers every attempt that has arrived. */
  Consumer<WriteReply> responder;

  boolean isInBatch;
  long acceptedNs;
  @Nullable String timedOutFunctionName;

  PendingWrite(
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
