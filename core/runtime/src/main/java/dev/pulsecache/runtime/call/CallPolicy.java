package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Rerun;
import org.jspecify.annotations.Nullable;

/**
 * How one handler run makes its calls.
 *
 * @param readKind {@link RequestKind#READ} to use this instance's cache, or the kind with which to
 *     send every read
 * @param isShadow whether reads are tracked but never answered from the cache
 * @param rerun if not null, the only source of answers: no call is sent or looked up (R14)
 * @param onCongestion runs on the event loop when a call meets a congested instance
 */
public record CallPolicy(
    RequestKind readKind,
    boolean isShadow,
    boolean allowsWrites,
    long deadlineNs,
    @Nullable String traceContext,
    @Nullable Rerun rerun,
    Runnable onCongestion) {
  /** Creates a policy for calls that no client request waits for. */
  public CallPolicy(
      RequestKind readKind,
      boolean isShadow,
      boolean allowsWrites,
      long deadlineNs,
      @Nullable String traceContext,
      @Nullable Rerun rerun) {
    this(readKind, isShadow, allowsWrites, deadlineNs, traceContext, rerun, () -> {});
  }

  /** Returns the policy of calls that belong to no handler: uncached, and with writes allowed. */
  public static CallPolicy createDetached(long deadlineNs) {
    return new CallPolicy(
        RequestKind.READ_UNCACHED, /* isShadow= */ false, true, deadlineNs, null, null);
  }
}
