package dev.pulsecache.runtime.call;

import dev.pulsecache.runtime.admission.CongestionShare;

/** An endpoint that this instance calls: its router, and the counters of that call-graph edge. */
public final class Callee {
  final String name;
  final Router router;
  final CallCounters counters = new CallCounters();
  final ReuseFilter reuseFilter = new ReuseFilter(counters);
  final CongestionShare congestionShare = new CongestionShare();

  /** Whether the caller lists it. */
  volatile boolean isRegistered;

  Callee(String name, Router router) {
    this.name = name;
    this.router = router;
  }

  public String getName() {
    return name;
  }

  public CallCounters getCounters() {
    return counters;
  }
}
