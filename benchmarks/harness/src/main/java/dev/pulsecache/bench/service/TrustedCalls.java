package dev.pulsecache.bench.service;

import dev.pulsecache.api.Registry;

/**
 * What workload handlers may use beyond the allowlist. It is a separate class because
 * benchmarks/scripts/create-baseline.sh omits it: that build's API has no trusted calls.
 */
final class TrustedCalls {
  private TrustedCalls() {}

  static void declareTrustedCalls(Registry registry) {
    // The workload and its schema are constant, and a handler that draws a number is uncacheable.
    String[] members = {
      "dev.pulsecache.workload.**",
      "dev.pulsecache.checker.history.**",
      HandlerEnvironment.class.getName() + ".**",
      CpuWork.class.getName() + ".*",
      TtlCache.class.getName() + ".**",
      // The runtime reads the clock that injects faults on a handler's thread.
      "dev.pulsecache.bench.process.**",
      PutLog.class.getName() + ".**",
      PutFunction.class.getName() + ".capturedSlots",
      WorkloadSchema.class.getName() + ".*"
    };
    registry.addTrustedCalls(members);
    registry.addEffectFreeCalls(members);
  }
}
