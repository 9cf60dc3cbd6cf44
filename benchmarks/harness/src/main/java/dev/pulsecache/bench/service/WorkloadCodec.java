package dev.pulsecache.bench.service;

import java.util.Locale;

/** How a workload's services encode their requests, responses and rows. */
public enum WorkloadCodec {
  /** Typed records in the product's default codec, as in users' services. */
  DEFAULT,
  /** A few varints, followed by padding that nothing parses. */
  PADDING;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
