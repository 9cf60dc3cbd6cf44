package dev.pulsecache.runtime;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.LongSupplier;

/** Registers {@code pulse.*} meters that read plain fields, so counting costs no library call. */
public final class Meters {
  private final MeterRegistry registry;

  public Meters(MeterRegistry registry) {
    this.registry = registry;
  }

  public void addGauge(String name, LongSupplier value, String... tags) {
    Gauge.builder("pulse." + name, value::getAsLong).tags(tags).register(registry);
  }

  public void addCounter(String name, LongSupplier value, String... tags) {
    // Micrometer holds the state object weakly, so the function itself keeps the supplier alive.
    FunctionCounter.builder("pulse." + name, registry, _ -> (double) value.getAsLong())
        .tags(tags)
        .register(registry);
  }
}
