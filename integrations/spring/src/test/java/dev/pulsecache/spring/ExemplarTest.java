package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.tracer.common.SpanContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** With a tracer, recording a Prometheus metric starts a timer of 90 ms. */
@ExtendWith(TestServices.Extension.class)
class ExemplarTest {
  private record UnsampledSpan() implements SpanContext {
    @Override
    public String getCurrentTraceId() {
      return null;
    }

    @Override
    public String getCurrentSpanId() {
      return null;
    }

    @Override
    public boolean isCurrentSpanSampled() {
      return false;
    }

    @Override
    public void markCurrentSpanAsExemplar() {}
  }

  @RestController
  static class MeteredController {
    private final Counter counter =
        new PrometheusMeterRegistry(
                PrometheusConfig.DEFAULT,
                new PrometheusRegistry(),
                Clock.SYSTEM,
                new UnsampledSpan())
            .counter("reports");

    @PulseCacheable
    @GetMapping("/metered-report")
    String createReport() throws InterruptedException {
      counter.increment();
      Thread.sleep(300);
      return "report";
    }
  }

  @Test
  void cachesMethodThatOutlastsTimerOfPrometheus() {
    assertThat(waitForHit(back, "/metered-report")).isEqualTo("report");
  }
}
