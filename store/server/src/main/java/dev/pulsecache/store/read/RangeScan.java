package dev.pulsecache.store.read;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.origin.KeyRange;
import dev.pulsecache.protocol.origin.RangeRead;
import dev.pulsecache.runtime.handler.ResponsePacer;
import dev.pulsecache.store.client.CallExtent;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.RoutedArgument;
import dev.pulsecache.store.client.ScanAnswer;
import dev.pulsecache.store.client.ScanRequest;
import dev.pulsecache.store.client.StoreLimits;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.store.state.WriteReply;
import dev.pulsecache.store.term.FunctionFailures;
import dev.pulsecache.store.term.OwnershipCheck;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Evaluates one scan, and records which part of its range the answer depends on. */
final class RangeScan implements RangeRead {
  /** A page ends with the row that reaches this size. */
  private static final int TARGET_PAGE_BYTES = 1 << 20;

  private final ScanRequest request;
  private final RowTable table;
  private final Predicate<byte[]> isHidden;
  private final RoutedArgument call;
  private final OwnershipCheck ownership;
  private final Consumer<Runnable> answerScheduler;
  private Status status = Status.OK;
  private KeyRange readRange;

  RangeScan(
      RoutedArgument call,
      OwnershipCheck ownership,
      RowTable table,
      Consumer<Runnable> answerScheduler) {
    this.answerScheduler = answerScheduler;
    this.request = ScanRequest.decode(call.argument());
    this.isHidden =
        call.extent() instanceof CallExtent.WholeShard ? ownership.layout::isHidden : _ -> false;
    this.call = call;
    this.ownership = ownership;
    this.table = table;
    this.readRange = request.range();
  }

  /** Returns whether the answer would be large now, at the cost of a small one. */
  boolean isLarge() {
    Iterator<KeyValue> scan = table.scanRange(request.range(), request.isDescending()).iterator();
    int scanBytes = 0;
    for (int rowCount = 0; rowCount < request.limit() && scan.hasNext(); rowCount++) {
      scanBytes += scan.next().getEncodedBytes();
      if (ResponsePacer.isLarge(scanBytes)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public byte[] readBody() {
    WriteReply answer;
    try {
      WriteReply refusal = ownership.checkRead(call, request.range().getStart(), true);
      answer = refusal != null ? refusal : new WriteReply(Status.OK, readAnswer());
    } catch (RuntimeException e) {
      answer = FunctionFailures.describeFailure(e);
    }
    status = answer.status();
    return answer.body();
  }

  @Override
  public Status getStatus() {
    return status;
  }

  @Override
  public KeyRange getRequestedRange() {
    return request.range();
  }

  @Override
  public void scheduleAnswer(Runnable answer) {
    answerScheduler.accept(answer);
  }

  private byte[] readAnswer() {
    List<KeyValue> rows = new ArrayList<>();
    long scanBytes = 0;
    boolean isTruncated = false;
    Iterator<KeyValue> scan =
        table
            .scanRange(request.range(), request.isDescending())
            .filter(row -> !isHidden.test(row.key()))
            .iterator();
    while (!isTruncated && scan.hasNext()) {
      // Only the store's own tools scan without a check of ownership, and they copy stamps.
      rows.add(
          call.extent() instanceof CallExtent.Unchecked ? scan.next() : scan.next().withoutStamp());
      scanBytes += rows.getLast().getEncodedBytes();
      StoreLimits.checkSize(
          "scan length in bytes",
          ScanAnswer.OVERHEAD_BYTES + scanBytes,
          StoreLimits.MAX_SCAN_BYTES);
      isTruncated =
          request.limit() != ScanRequest.NO_LIMIT
              && (rows.size() == request.limit() || scanBytes >= TARGET_PAGE_BYTES);
    }
    readRange = request.range();
    if (isTruncated) {
      byte[] lastKey = rows.getLast().key();
      readRange = request.isDescending() ? readRange.startAt(lastKey) : readRange.endAt(lastKey);
    }
    return new ScanAnswer(rows, isTruncated).encode();
  }

  @Override
  public KeyRange getReadRange() {
    return readRange;
  }
}
