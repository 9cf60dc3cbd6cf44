package dev.pulsecache.runtime.call;

import dev.pulsecache.runtime.call.ExecutionMode.CacheUse;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How one handler run makes its calls.
 *
 * @param criticalityRank see {@link dev.pulsecache.protocol.Frame.Request}
 * @param congestionListener gets the source id, on the event loop, when a call meets congestion
 */
public record CallPolicy(
    ExecutionMode mode,
    long deadlineNs,
    @Nullable String traceContext,
    int criticalityRank,
    IntConsumer congestionListener) {
  /** Creates a policy for calls that this instance's admission control does not limit. */
  public CallPolicy(ExecutionMode mode, long deadlineNs, @Nullable String traceContext) {
    this(mode, deadlineNs, traceContext, 0, _ -> {});
  }

  /** Returns the policy of calls that belong to no handler: uncached, and with writes allowed. */
  public static CallPolicy createDetached(long deadlineNs) {
    return new CallPolicy(new ExecutionMode.ReadWrite(CacheUse.BYPASS), deadlineNs, null);
  }
}
