package dev.pulsecache.bench.cluster;

import java.util.Locale;

/** Where the tables of a workload are. */
public enum StoreKind {
  BUILTIN,
  POSTGRES;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
