package dev.pulsecache.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.protocol.LeaseSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
  @TempDir Path directory;

  @Test
  void appliesDefaults() {
    ClusterConfig config = ClusterFile.parse("services: {stock: }").getConfig();

    assertThat(config.cacheModes().findMode("any.get")).isEqualTo(CacheMode.ON);
    assertThat(config.lease()).isEqualTo(LeaseSettings.DEFAULT);
    assertThat(config.store().shardCount()).isEqualTo(1);
    assertThat(config.services().get("stock").localInstanceCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"duration: 4s", "interval: 500ms", "link_timeout: 1s"})
  void derivesTheOtherLeaseTimes(String setting) {
    String text = "services: {stock: }\nlease: {%s}".formatted(setting);

    assertThat(ClusterFile.parse(text).getConfig().lease())
        .isEqualTo(LeaseSettings.VERSION_1_DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({"16s, 1000", "20s, 1250", "60s, 3750"})
  void acceptsALongLeaseAlone(String duration, long expectedLinkTimeoutMs) {
    String text = "services: {stock: }\nlease: {duration: %s}".formatted(duration);

    assertThat(ClusterFile.parse(text).getConfig().lease().linkTimeoutNs())
        .isEqualTo(expectedLinkTimeoutMs * 1_000_000);
  }

  @Test
  void reportsEveryErrorInLineOrder() {
    String text =
        """
        caching: ttl
        services:
          stock: {instances: -1}
          gateway:
            entyr: true
        request_timeout: 5
        """;

    assertThatThrownBy(() -> ClusterFile.parse(text))
        .isInstanceOf(InvalidInputException.class)
        .message()
        .hasLineCount(4)
        .containsSubsequence(
            "cluster:1: caching: expected on, shadow or off (found \"ttl\")",
            "cluster:3: services.stock.instances: expected an integer of at least 1 (found \"-1\")",
            "cluster:5: services.gateway.entyr: unknown field; expected one of entry,",
            "cluster:6: request_timeout: expected a duration with a unit");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lease: {duration: 1s, link_timeout: 1s} | lease.duration: expected at least 2 * link_timeout
          lease: {link_timeout: 600ms}         | = 720ms (found "600ms")
          memory: {results: 1KiB}              | memory.results: expected at least 64KiB
          application: {classpath: [a.jar]}    | application.class: required field is missing
          store: {shards: [{replicas: []}]}    | expected 3 or 5 replicas, found 0
          services: {../a: {}}                 | services.../a: expected a name
          services: {a: {entry: yes, instances: 2, http_port: 80}, b: {entry: yes, http_port: 81}} | already used by a-1
          services: [a]                        | services: expected a mapping
          services: {a: {instances: [{id: a, link: "10.0.0.1:1", admin: "localhost:2"}]}} | needs security.tls
          services: {a: {instances: [{id: a, link: "[::1]:1", admin: "[::1]:1"}]}}        | already used by a
          services: {a: {instances: [{id: a, link: "localhost", admin: "localhost:2"}]}}  | expected host:port
          """)
  void rejectsInvalidSetting(String text, String expectedMessage) {
    assertThatThrownBy(() -> ClusterFile.parse(text))
        .message()
        .hasLineCount(1)
        .contains(expectedMessage);
  }

  @Test
  void resolvesPodNameToDnsService() {
    ClusterConfig config =
        ClusterFile.parse(
                """
                security: {allow_plaintext: true}
                services:
                  cart: {dns: {name: cart.invalid, link_port: 1, admin_port: 2}}
                  cart_view: {dns: {name: cart-view.invalid, link_port: 3, admin_port: 4}}
                  cart_total: {instances: []}
                """)
            .getConfig();

    assertThat(config.getProcess("cart-view-5d8f").linkAddress()).hasToString("0.0.0.0:3");
    assertThatThrownBy(() -> config.getProcess("cart_total-1")).hasMessageContaining("no process");
    assertThatThrownBy(() -> config.getProcess("stock-0")).hasMessageContaining("\"stock-0\"");
  }

  @Test
  void kubernetesServiceNeedsValidNamesAndNoOtherSource() {
    String text =
        """
        security: {allow_plaintext: true}
        zones: 3
        services:
          cart: {kubernetes: {namespace: shop, name: %s, link_port: 1, admin_port: 2}%s}
        """;

    ClusterConfig config = ClusterFile.parse(text.formatted("cart-members", "")).getConfig();

    assertThat(config.getOwnProcess("cart-pod-5d8f", "").zone()).isNull();
    assertThatThrownBy(() -> ClusterFile.parse(text.formatted("Cart", "")))
        .hasMessageContaining("services.cart.kubernetes.name");
    assertThatThrownBy(() -> ClusterFile.parse(text.formatted("cart", ", instances: 2")))
        .hasMessageContaining("either instances or kubernetes");
  }

  @Test
  void writesTenThousandInstancesAndAbsolutePaths() throws IOException {
    Path source = directory.resolve("source.yaml");
    Files.writeString(
        source,
        """
        application: {class: Shop, classpath: [shop.jar], settings: {empty: "", word: "null", tilde: "~", upper: "NULL"}}
        services: {stock: {instances: 2}}
        """);
    List<ProcessConfig> processes = new ArrayList<>();
    for (int index = 0; index < 10_000; index++) {
      Address link = Address.ofLoopback(1 + 2 * index);
      Address admin = Address.ofLoopback(2 + 2 * index);
      processes.add(new InstanceConfig("stock-" + index, "stock", link, admin, null));
    }
    ClusterFile resolved = ClusterFile.read(source).withProcesses(processes);
    Path copy = Files.createDirectory(directory.resolve("state")).resolve("cluster.yaml");
    resolved.write(copy);

    ClusterConfig config = ClusterFile.read(copy).getConfig();
    assertThat(config.getProcesses()).isEqualTo(processes);
    assertThat(config.application()).isEqualTo(ClusterFile.read(source).getConfig().application());
    assertThat(config.application().classpath()).containsExactly(directory.resolve("shop.jar"));
  }
}
