package dev.pulsecache.runtime.admission;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.protocol.Frame;

/** Converts between a {@link Criticality} and {@link Frame.Request#criticalityRank}. */
public final class RequestCriticality {
  private RequestCriticality() {}

  /** Calls never lower their callees' criticality, so the lower two share the rank 0. */
  public static int getRank(Criticality criticality) {
    return switch (criticality) {
      case LOW, NORMAL -> 0;
      case HIGH -> 1;
      case CRITICAL -> 2;
    };
  }
}
