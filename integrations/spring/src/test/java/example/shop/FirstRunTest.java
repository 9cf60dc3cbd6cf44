package example.shop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.spring.PulseCacheable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.example.plugin.ClockPlugin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.format.FormatterRegistry;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;

/**
 * Starts a JVM, because the starter's classes are initialized only once, and another library's
 * lambda affects the whole process. In a package of Pulse Cache, the starter's own properties would
 * count as the application's.
 */
class FirstRunTest {
  private static final String DECLARATION =
      "--pulse.trusted-calls=org.springframework.context.annotation.Configuration.*";

  @TempDir private Path directory;

  @RestController
  static class Catalog {
    private final List<Integer> prices = List.of(100);

    @PulseCacheable
    @GetMapping("/price")
    public int getPrice() {
      return prices.getFirst();
    }
  }

  /** Has no {@code @ConfigurationProperties} bean of its own. */
  @EnableAutoConfiguration
  @Import(Catalog.class)
  static class Shop {
    @Bean
    SecurityFilterChain createFilterChain(HttpSecurity http) {
      return http.build();
    }

    @Bean
    @ConditionalOnProperty("shop.has-converter")
    WebMvcConfigurer installConverter() {
      return new WebMvcConfigurer() {
        @Override
        public void addFormatters(FormatterRegistry registry) {
          registry.addConverter(Duration.class, String.class, ClockPlugin.createConverter());
        }
      };
    }

    static void main(String[] arguments) {
      if (List.of(arguments).contains("--shop.creates-converter-first")) {
        var _ = ClockPlugin.createConverter();
      }
      try (var context = SpringApplication.run(Shop.class, arguments)) {
        String url = "http://127.0.0.1:${local.server.port}/price";
        var response =
            RestClient.create()
                .get()
                .uri(context.getEnvironment().resolvePlaceholders(url))
                .retrieve()
                .toBodilessEntity();
        System.out.println(response.getHeaders().getFirst("Cache-Status"));
      }
    }
  }

  @Test
  void storesResultOfFirstRun() throws Exception {
    assertThat(runShop(DECLARATION)).contains("pulse; fwd=miss; stored");
  }

  /** The second option creates the lambda before the agent is installed. */
  @ParameterizedTest
  @ValueSource(strings = {"--shop.has-converter=true", "--shop.creates-converter-first"})
  void doesNotCacheBesideLambdaOfAnotherLibrary(String option) throws Exception {
    assertThat(runShop(DECLARATION, option))
        .contains("detail=unlisted_call", "ClockPlugin.*\" to pulse.trusted-calls");
  }

  @Test
  void storesResultBesideDeclaredLambda() throws Exception {
    assertThat(
            runShop(DECLARATION + ",org.example.plugin.ClockPlugin.*", "--shop.has-converter=true"))
        .contains("pulse; fwd=miss; stored");
  }

  /** Returns the output of the process. */
  private String runShop(String... options) throws Exception {
    Path clusterFile = directory.resolve("cluster.yaml");
    Files.writeString(
        clusterFile,
        """
        services: {shop: {instances: [{id: shop-0, link: "%s", admin: "%s"}]}}
        store: {shards: 0}
        """
            .formatted(PortAllocator.allocateAddress(), PortAllocator.allocateAddress()));
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+EnableDynamicAgentLoading",
            "-XX:TieredStopAtLevel=1",
            "--class-path",
            System.getProperty("java.class.path"),
            Shop.class.getName(),
            "--server.port=0",
            "--logging.level.dev.pulsecache.spring=WARN",
            "--server.address=127.0.0.1",
            "--pulse.cluster-file=" + clusterFile,
            "--pulse.instance-id=shop-0",
            "--spring.autoconfigure.exclude="
                + "org.springframework.boot.jdbc.autoconfigure.DataSourceAutoConfiguration");
    builder.command().addAll(List.of(options));
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
