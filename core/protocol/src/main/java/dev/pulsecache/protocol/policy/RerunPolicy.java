package dev.pulsecache.protocol.policy;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;

/**
 * Stops re-running the handlers of endpoints whose results rarely survive. An endpoint pays credit
 * for each re-run and earns it with each unchanged result. A refusal earns a little, so that an
 * endpoint is still tried now and then.
 */
public final class RerunPolicy {
  private static final int RERUN_COST = 64;
  private static final int UNCHANGED_RESULT_CREDIT = 4 * RERUN_COST;
  private static final int MAX_CREDIT = 64 * RERUN_COST;

  private final Object2IntOpenHashMap<String> creditsByEndpoint = new Object2IntOpenHashMap<>();

  public RerunPolicy() {
    creditsByEndpoint.defaultReturnValue(MAX_CREDIT);
  }

  public boolean tryAcquire(String endpoint) {
    boolean hasCredit = creditsByEndpoint.getInt(endpoint) >= RERUN_COST;
    creditsByEndpoint.addTo(endpoint, hasCredit ? -RERUN_COST : 1);
    return hasCredit;
  }

  public void recordUnchangedResult(String endpoint) {
    creditsByEndpoint.put(
        endpoint,
        Math.min(MAX_CREDIT, creditsByEndpoint.getInt(endpoint) + UNCHANGED_RESULT_CREDIT));
  }
}
