package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.common.KeyValue;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationRegistry;
import io.micrometer.observation.ObservationView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.http.server.observation.ServerRequestObservationContext;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** The server's observation holds the original request and response, which record no reads. */
@ExtendWith(TestServices.Extension.class)
class ObservedRequestTest {
  @RestController
  static class CarrierController {
    @Autowired private ObservationRegistry registry;

    private ServerRequestObservationContext findServerContext() {
      ObservationView observation = registry.getCurrentObservation();
      while (!(observation.getContextView() instanceof ServerRequestObservationContext context)) {
        observation = observation.getContextView().getParentObservation();
      }
      return context;
    }

    private String readTenant() {
      return findServerContext().getCarrier().getHeader("Tenant");
    }

    @PulseCacheable
    @GetMapping("/carrier/{kind}")
    String readContext(@PathVariable String kind) {
      return switch (kind) {
        case "request" -> readTenant();
        case "response" -> String.valueOf(findServerContext().getResponse().getStatus());
        default -> String.valueOf(findServerContext().getPathPattern());
      };
    }

    @PulseCacheable
    @GetMapping("/carrier-in-callbacks")
    String runObservation() {
      ObservationRegistry ownRegistry = ObservationRegistry.create();
      ownRegistry
          .observationConfig()
          .observationHandler(_ -> true)
          .observationPredicate((_, _) -> readTenant() != null)
          .observationFilter(
              context -> context.addLowCardinalityKeyValue(KeyValue.of("tenant", readTenant())));
      return Observation.createNotStarted("lookup", ownRegistry).observe(() -> "tea");
    }
  }

  @ParameterizedTest
  @CsvSource({"request, a", "response, 200", "pattern, /carrier/{kind}"})
  void doesNotCacheReadOfServerContext(String kind, String expected) {
    assertThat(readUncached("request_state", back, "/carrier/" + kind, "Tenant", "a"))
        .isEqualTo(expected);
  }

  @Test
  void cachesIfOnlyTelemetryReadsRequest() {
    assertThat(waitForHit(back, "/carrier-in-callbacks", "Tenant", "a")).isEqualTo("tea");
  }
}
