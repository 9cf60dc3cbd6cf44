package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.manager.Outcome;
import java.lang.ref.SoftReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The decoded form of a cached body, shared by its hits. The memory budget counts only the body, so
 * the reference is soft: the collector drops decoded values before the heap runs out. It cannot
 * while handlers hold the value, so for that time the response budget counts it, once.
 */
final class DecodedValue extends SoftReference<Object> {
  private final ResponseDecoder<?> decoder;
  private final long byteCount;

  /** Racing runs may open one each, which only counts the value twice. */
  private volatile ResponseBudget.@Nullable Account account;

  /** Whether the value is known to encode to the cached body; see {@link ReceivedValues}. */
  volatile boolean isExact;

  <R> DecodedValue(ResponseDecoder<R> decoder, R value, long byteCount) {
    super(value);
    this.decoder = decoder;
    this.byteCount = byteCount;
  }

  /** Returns the value if an equal decoder produced it. */
  @SuppressWarnings("unchecked") // Equal decoders have the same result type.
  <R> @Nullable R findValue(ResponseDecoder<R> otherDecoder) {
    return otherDecoder.equals(decoder) ? (R) get() : null;
  }

  /** Counts the value until {@code heldAccounts} are released. Returns its refusal, or null. */
  @Nullable Outcome tryRetain(
      ResponseBudget.Share share, List<ResponseBudget.Account> heldAccounts) {
    if (byteCount <= ResponseBudget.UNCOUNTED_BYTES) {
      return null;
    }
    ResponseBudget.Account current = account;
    if (current == null || !current.tryRetain()) {
      current = share.openAccount();
      Outcome refusal = current.tryCharge(byteCount);
      if (refusal != null) {
        return refusal;
      }
      account = current;
    }
    heldAccounts.add(current);
    return null;
  }
}
