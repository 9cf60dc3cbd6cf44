package dev.pulsecache.sidecar;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ServiceConfig;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestRulesTest {
  @Test
  void firstMatchingPathSetsTheCriticality() {
    Map<String, String> byPath = new LinkedHashMap<>();
    byPath.put("/cart/pay", "critical");
    byPath.put("/cart/**", "low");

    var rules = new RequestRules(requireNonNull(decodeService(byPath, Map.of()).sidecar()));

    assertThat(rules.findCriticality("/cart/pay?order=1")).isEqualTo(Criticality.CRITICAL);
    assertThat(rules.findCriticality("/cart/views/1")).isEqualTo(Criticality.LOW);
    assertThat(rules.findCriticality("/products")).isNull();
  }

  @Test
  void grpcMethodHasItsListedCriticality() {
    var grpc = requireNonNull(decodeService(Map.of(), Map.of("shop.Cart/Get", "high")).grpc());

    assertThat(grpc.getCriticality("shop.Cart/Get")).isEqualTo(Criticality.HIGH);
    assertThat(grpc.getCriticality("shop.Cart/List")).isEqualTo(Criticality.NORMAL);
  }

  @Test
  void refusesAnInvalidPathOrCriticality() {
    assertThatThrownBy(() -> decodeService(Map.of("pay", "low", "/cart", "urgent"), Map.of()))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("a path such as", "low, normal, high, critical");
  }

  private static ServiceConfig decodeService(
      Map<String, String> byPath, Map<String, String> byMethod) {
    var sidecar = Map.of("application_port", 8000, "proxy_port", 8100, "criticality", byPath);
    var grpc = Map.of("cacheable", List.of("shop.Cart/Get"), "criticality", byMethod);
    var service = Map.of("instances", 1, "sidecar", sidecar, "grpc", grpc);
    return requireNonNull(
        ClusterFile.of(Map.of("services", Map.of("shop", service)))
            .getConfig()
            .services()
            .get("shop"));
  }
}
