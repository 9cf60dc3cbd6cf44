package dev.pulsecache.bench.process;

import dev.pulsecache.bench.service.TtlCache;
import dev.pulsecache.http.AdminHandler;
import dev.pulsecache.http.AdminRequest;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers {@link BenchRoutes#SAMPLE}. */
final class SampleHandler implements AdminHandler {
  private final Map<String, List<Meter>> metersByField = new HashMap<>();
  private final @Nullable TtlCache ttlCache;

  SampleHandler(MeterRegistry registry, @Nullable TtlCache ttlCache) {
    this.ttlCache = ttlCache;
    for (Metric metric : Metric.values()) {
      if (!metric.getFieldName().isEmpty()) {
        metersByField.put(
            metric.getFieldName(),
            metric.getMeterNames().stream()
                .flatMap(name -> registry.find(name).meters().stream())
                .toList());
      }
    }
  }

  @Override
  public Object handle(AdminRequest request) {
    Map<String, Long> fields = new HashMap<>();
    metersByField.forEach(
        (field, meters) ->
            fields.put(
                field,
                meters.stream()
                    .mapToLong(meter -> (long) meter.measure().iterator().next().getValue())
                    .sum()));
    if (ttlCache != null) {
      fields.put(Metric.RESULT_BYTES.getFieldName(), ttlCache.getUsedBytes());
    }
    return fields;
  }
}
