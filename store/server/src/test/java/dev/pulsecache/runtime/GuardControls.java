package dev.pulsecache.runtime;

import java.util.concurrent.atomic.AtomicInteger;

/** Gives tests access to a node's guards, which no setting or metric exposes. */
public final class GuardControls {
  private GuardControls() {}

  public static void setThreshold(ServiceNode node, int dependentCount) {
    node.transport.getLoop().runUnlessStopped(() -> node.manager.setGuardThreshold(dependentCount));
  }

  /** Returns the number of guards that the node grants or holds. */
  public static int countGuards(ServiceNode node) {
    var guardCount = new AtomicInteger();
    node.clearCache(
            key -> {
              guardCount.addAndGet(key.getEndpoint().equals("$guard") ? 1 : 0);
              return false;
            })
        .join();
    return guardCount.get();
  }
}
