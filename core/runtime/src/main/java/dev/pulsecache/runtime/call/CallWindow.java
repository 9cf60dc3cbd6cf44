package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.manager.Outcome;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits the calls that one handler run has in flight, and holds the rest in order. One bulk call
 * therefore cannot fill a link or a callee's queue. Event loop only.
 */
final class CallWindow {
  private static final int MAX_CALL_COUNT = 4096;
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  /** Times a call out until it is dispatched. */
  private record HeldCall(Call<?> call, Set<Call<?>> heldCalls) implements DeadlineList.Operation {
    @Override
    public long getDeadlineNs() {
      return call.getDeadlineNs();
    }

    @Override
    public boolean isDone() {
      return !heldCalls.contains(call);
    }

    @Override
    public void complete(Outcome outcome) {
      if (!isDone()) {
        call.complete(outcome);
      }
    }
  }

  private int callCount;
  private long requestBytes;
  private long heapBytes;
  private @Nullable SequencedSet<Call<?>> heldCalls;

  /** Prevents recursion when a call completes as it is dispatched. */
  private boolean isReleasing;

  /** Returns the heap that the requests of the calls in flight and the held calls occupy. */
  long getHeapBytes() {
    return heapBytes;
  }

  void addCall(Call<?> call) {
    heapBytes += call.getRequestHeapBytes();
    if (isOpen() && (heldCalls == null || heldCalls.isEmpty())) {
      occupy(call);
      call.scope.caller.dispatch(call);
    } else {
      if (heldCalls == null) {
        heldCalls = new LinkedHashSet<>();
      }
      heldCalls.add(call);
      call.scope.caller.deadlines.add(new HeldCall(call, heldCalls));
    }
  }

  /**
   * Lets held calls replace {@code completed}.
   *
   * @param refusal if not null, the outcome of all held calls
   */
  void removeCall(Call<?> completed, @Nullable Outcome refusal) {
    heapBytes -= completed.getRequestHeapBytes();
    if (heldCalls == null || !heldCalls.remove(completed)) {
      callCount--;
      requestBytes -= completed.key.getArgument().length;
    }
    if (heldCalls == null || isReleasing) {
      return;
    }
    isReleasing = true;
    while (!heldCalls.isEmpty() && (refusal != null || isOpen())) {
      Call<?> call = heldCalls.removeFirst();
      occupy(call);
      if (refusal == null) {
        call.scope.caller.dispatch(call);
      } else {
        call.complete(refusal);
      }
    }
    isReleasing = false;
  }

  private boolean isOpen() {
    return callCount < MAX_CALL_COUNT && requestBytes < MAX_REQUEST_BYTES;
  }

  private void occupy(Call<?> call) {
    callCount++;
    requestBytes += call.key.getArgument().length;
  }
}
