package dev.pulsecache.checker.history;

import dev.pulsecache.workload.expression.Value;

/**
 * One record of a history. Times are nanoseconds since the start of the run on the generator's
 * monotonic clock. A send time is read before the request is written, and a receive time after the
 * reply was read.
 */
public sealed interface Event {
  /** A successful attempt. Failed reads are not recorded. */
  record Reply(Invocation invocation, long sentNs, long receivedNs, Value result, Witness witness)
      implements Event {}

  /** A write that was sent and failed, unless it was refused with status 503. */
  record InDoubtWrite(Invocation invocation, long sentNs) implements Event {}

  /**
   * A put that the store acknowledged to a service, whether or not its request succeeded. It was
   * sent after {@code startNs}, and acknowledged before {@code endNs}.
   */
  record LoggedPut(Witness.Put put, long startNs, long endNs) implements Event {}

  /** The reply to a read that was sent again after traffic and faults ended. */
  record QuiescentReply(Reply reply) implements Event {}

  /** A stored row, read after the last reply. A row without this event was never changed. */
  record FinalRow(RowId row, long version, Value value) implements Event {}

  /** The memory use of one process. */
  record MemorySample(String processId, long timeNs, long resultBytes, long dependencyBytes)
      implements Event {}

  /** A process ran out of memory. */
  record OutOfMemory(String processId) implements Event {}
}
