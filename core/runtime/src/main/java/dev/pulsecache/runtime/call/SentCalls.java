package dev.pulsecache.runtime.call;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.HeapBytes;
import dev.pulsecache.protocol.RequestKind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** The misses and writes of one {@link CallScope}, in order. Guarded by the scope's lock. */
final class SentCalls implements Iterable<Call<?>> {
  private final List<Call<?>> calls = new ArrayList<>();

  /** What the discarded elements of {@link #calls} hold. */
  private long discardedBytes;

  void addCall(Call<?> call) {
    calls.add(call);
  }

  /** Marks {@code call}, which is done, for removal. Returns the bytes that are now free. */
  long discardCall(Call<?> call) {
    call.isDiscarded = true;
    discardedBytes +=
        HeapBytes.getArrayBytes(call.key.getArgument().length)
            + HeapBytes.getArrayBytes(requireNonNull(call.outcome).body().length);
    // Amortizes the pass over all calls.
    if (discardedBytes < (long) calls.size() * ResponseBudget.CALL_OVERHEAD_BYTES) {
      return 0;
    }
    calls.removeIf(other -> other.isDiscarded);
    long freeBytes = discardedBytes;
    discardedBytes = 0;
    return freeBytes;
  }

  /** Drops the reads, and returns the rest. Call it only after the scope is closed. */
  List<Call<?>> retainWrites() {
    calls.removeIf(call -> call.kind != RequestKind.WRITE);
    return calls;
  }

  void clear() {
    calls.clear();
  }

  @Override
  public Iterator<Call<?>> iterator() {
    return calls.iterator();
  }
}
