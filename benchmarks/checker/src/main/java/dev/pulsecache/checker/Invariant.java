package dev.pulsecache.checker;

import java.util.Locale;

/** The invariants of the workload format. */
public enum Invariant {
  FRESHNESS,
  STEP_ORDER,
  DURABILITY,
  QUIESCENCE,
  NONDETERMINISM,
  MEMORY;

  /** Returns the name in the workload format, such as {@code step_order}. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
