package dev.pulsecache.spring;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.postgres.PostgresSchema;
import dev.pulsecache.postgres.PostgresServer;
import dev.pulsecache.runtime.diagnostics.CallExplanation;
import dev.pulsecache.store.StoreCluster;
import io.micrometer.core.instrument.MeterRegistry;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.validation.ConstraintViolationException;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.http.HttpHeaders;
import org.springframework.http.ResponseEntity;
import org.springframework.security.provisioning.UserDetailsManager;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.client.RestClient;

/** Two Spring Boot services with Spring Security, a store and PostgreSQL, all on real sockets. */
class SpringStarterTest {
  private static final RestClient CLIENT =
      RestClient.builder().defaultStatusHandler(_ -> true, (_, _) -> {}).build();

  @AutoClose static PostgresServer server;
  @AutoClose static StoreCluster cluster;
  private static Path clusterFile;
  private static ConfigurableApplicationContext front;
  private static ConfigurableApplicationContext back;

  @BeforeAll
  static void startServices(@TempDir Path directory) throws Exception {
    server = PostgresServer.start();
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      // The deferred trigger runs after the barrier. It waits for lock 1 and rejects price 0.
      statement.execute(
          """
          CREATE TABLE prices (id int PRIMARY KEY, cents int);
          INSERT INTO prices VALUES (1, 100);
          CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN PERFORM pg_advisory_xact_lock(1); ASSERT NEW.cents > 0; RETURN NULL; END $$;
          CREATE CONSTRAINT TRIGGER delay_commit AFTER UPDATE ON prices INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION delay_commit()
          """);
      PostgresSchema.trackTable(connection, "prices", List.of("id"));
    }
    cluster = new StoreCluster(directory, 1, Map.of("front", 1, "back", 1), Map.of(), _ -> {});
    cluster.stopProcess("front-0");
    cluster.stopProcess("back-0");
    clusterFile = directory.resolve("cluster.yaml");
    ClusterFile.parse("services: {front: {}, back: {}}")
        .withProcesses(cluster.getConfig().getProcesses())
        .write(clusterFile);
    back = startService("back-0");
    front = startService("front-0");
  }

  private static ConfigurableApplicationContext startService(String id) {
    return SpringApplication.run(
        TestApplication.class,
        "--server.port=0",
        "--server.address=127.0.0.1",
        "--spring.main.banner-mode=off",
        "--spring.datasource.url=" + server.getUrl(),
        "--pulse.data-source=dataSource",
        "--pulse.cluster-file=" + clusterFile,
        "--pulse.instance-id=" + id);
  }

  @AfterAll
  static void stopServices() {
    Stream.of(front, back).filter(Objects::nonNull).forEach(ConfigurableApplicationContext::close);
  }

  @BeforeEach
  void resetPrice() {
    setPrice(100);
  }

  @Test
  void cachesAtCallerUntilTransactionCommits() {
    assertThat(waitForHit(front, "/call?url=http://back/price")).isEqualTo("100");
    setPrice(101);
    assertThat(sendGet(front, "/call?url=http://back/price").getBody()).isEqualTo("101");
  }

  @Test
  void neverServesRolledBackValue() {
    assertThatThrownBy(
            () ->
                back.getBean(TestApplication.PriceWriter.class)
                    .setPrice(
                        666,
                        () -> {
                          assertThat(waitForHit(back, "/price")).isEqualTo("100");
                          assertThat(back.getBean(TestController.class).getPrice())
                              .isEqualTo("666");
                          throw new IllegalStateException("roll back");
                        }))
        .hasMessage("roll back");
    assertThat(sendGet(back, "/price").getBody()).isEqualTo("100");
  }

  @ParameterizedTest
  @CsvSource({"101, true, 101", "0, false, 100"})
  void staysFreshWhenTransactionStallsAfterBarrier(int cents, boolean commits, String expected)
      throws Exception {
    String target = "/call?url=http://back/price";
    assertThat(waitForHit(front, target)).isEqualTo("100");
    CompletableFuture<Void> write;
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("SELECT pg_advisory_lock(1)");
      write = CompletableFuture.runAsync(() -> setPrice(cents), Thread::startVirtualThread);
      waitUntil(() -> statement.executeQuery("SELECT FROM pg_locks WHERE NOT granted").next());
      for (int index = 0; index < 20; index++) {
        ResponseEntity<String> response = sendGet(front, target);
        assertThat(response.getBody()).isEqualTo("100");
        assertThat(isHit(response)).isFalse();
      }
    }
    assertThat(write.handle((_, failure) -> failure == null).join()).isEqualTo(commits);
    assertThat(sendGet(front, target).getBody()).isEqualTo(expected);
    assertThat(waitForHit(front, target)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"boot-executor", "wrapped-executor"})
  void tracksQueryOnAnotherThread(String mode) {
    assertThat(waitForHit(back, "/price/" + mode)).isEqualTo("100");
    setPrice(101);
    assertThat(sendGet(back, "/price/" + mode).getBody()).isEqualTo("101");
  }

  @ParameterizedTest
  @CsvSource({"undeclared, undeclared_query", "common-pool, other_thread", "fallback, sql_error"})
  void reportsUntrackedQuery(String mode, String reason) {
    assertThat(readUntracked(back, "/price/" + mode)).isEqualTo("100");
    assertThat(getUncacheableCount(back, "back.getPriceByMode", reason)).isPositive();
  }

  @Test
  void doesNotCacheCallOutsideCluster() {
    assertThat(readUntracked(front, "/call?url=" + getUrl(back) + "/price")).isEqualTo("100");
    assertThat(getUncacheableCount(front, "front.callUrl", "external_call")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"built-template", "template-bean", "client-bean"})
  void doesNotCacheCallOfAnotherClient(String client) {
    assertThat(readUntracked(front, "/call/" + client + "?url=" + getUrl(back) + "/price"))
        .isEqualTo("100");
  }

  @Test
  void cachesAtCallerOnlyIfCalleeAllowsIt() {
    assertThat(readUntracked(front, "/call?url=http://back/unannotated")).startsWith("run");
    assertThat(readUntracked(front, "/call?url=http://back/price/boot-executor")).isEqualTo("100");
  }

  @Test
  void neverServesResponseOfAnotherUser() {
    assertThat(waitForHit(back, "/user", authenticateAs("ada"))).isEqualTo("ada none");
    assertThat(waitForHit(back, "/user", authenticateAs("bob"))).isEqualTo("bob none");
    assertThat(waitForHit(back, "/user")).isEqualTo("anonymousUser none");
    assertThat(waitForHit(back, "/user", "Cookie", "cart=1")).isEqualTo("anonymousUser 1");
    assertThat(waitForHit(back, "/user", "Cookie", "cart=2")).isEqualTo("anonymousUser 2");
  }

  @Test
  void runsSecurityFiltersOnHitsAndOnLinkRequests() {
    String[] credentials = authenticateAs("eve");
    String callTarget = "/call?url=http://back/secured/user";
    assertThat(waitForHit(back, "/secured/user", credentials)).isEqualTo("eve none");
    assertThat(readUntracked(front, callTarget, credentials)).isEqualTo("eve none");
    assertThat(sendGet(front, callTarget).getStatusCode().value()).isEqualTo(401);
    back.getBean(UserDetailsManager.class).deleteUser("eve");
    assertThat(sendGet(back, "/secured/user", credentials).getStatusCode().value()).isEqualTo(401);
    assertThat(sendGet(front, callTarget, credentials).getStatusCode().value()).isEqualTo(401);
  }

  @Test
  void hidesThreadLocalsAndRunsMethodSecurityOnHits() {
    assertThat(waitForHit(back, "/thread-locals", authenticateAs("ada"))).isEqualTo("null null");
    assertThat(sendGet(back, "/thread-locals", authenticateAs("bob")).getStatusCode().value())
        .isEqualTo(403);
  }

  @ParameterizedTest
  @CsvSource({"200, Set-Cookie, id", "200, Cache-Control, no-store", "500, X-Test, 1"})
  void doesNotCacheProhibitedResponse(int status, String name, String value) {
    String target = "/response?status=%d&name=%s&value=%s".formatted(status, name, value);
    ResponseEntity<String> response = sendGet(back, target);
    assertThat(response.getStatusCode().value()).isEqualTo(status);
    assertThat(response.getHeaders().get(name)).containsExactly(value);
    assertThat(sendGet(back, target).getBody()).isNotEqualTo(response.getBody());
  }

  @Test
  void runsAdviceOfOtherPostProcessors() {
    assertThatThrownBy(() -> back.getBean(TestController.class).createResponse(600, "X-Test", "1"))
        .isInstanceOf(ConstraintViolationException.class);
  }

  @Test
  void preservesValuesAndExceptions() {
    assertThat(waitForHit(back, "/echo?ids=1,2&time=2020-01-01T00:00:00Z"))
        .isEqualTo("[{\"ids\":[1,2],\"time\":\"2020-01-01T00:00:00Z\"}]");
    assertThat(sendGet(back, "/echo?ids=1&time=2020-01-01T00:00:00-03:00").getBody())
        .contains("-03:00");
    assertThat(readUntracked(back, "/lossy")).isEqualTo("{\"price\":1.10}");
    assertThat(sendGet(back, "/price/unknown").getStatusCode().value()).isEqualTo(409);
  }

  @Test
  void servesAdminRoutes() throws IOException {
    assertThat(waitForHit(back, "/price/boot-executor")).isEqualTo("100");
    Address address = cluster.getConfig().getProcess("back-0").adminAddress();
    try (var admin = new AdminClient(cluster.getConfig(), StoreCluster.TIMEOUT)) {
      var request =
          new CacheRoutes.ExplainRequest("back.getPriceByMode", null, "mode=boot-executor");
      assertThat(
              admin
                  .postJson(address, CacheRoutes.EXPLAIN_PATH, request, CallExplanation.class)
                  .join()
                  .dependencies())
          .isNotEmpty();
      admin
          .postJson(
              address,
              CacheRoutes.MODES_PATH,
              new CacheRoutes.ModeChange("back", CacheMode.OFF),
              Object.class)
          .join();
      assertThat(isHit(sendGet(back, "/price/boot-executor"))).isFalse();
      admin
          .postJson(
              address,
              CacheRoutes.MODES_PATH,
              new CacheRoutes.ModeChange("back", null),
              Object.class)
          .join();
    }
  }

  @Test
  void revokesResultsWhenItStops() {
    assertThat(waitForHit(front, "/call?url=http://back/price")).isEqualTo("100");
    back.close();
    try {
      assertThat(isHit(sendGet(front, "/call?url=http://back/price"))).isFalse();
    } finally {
      back = startService("back-0");
    }
    assertThat(waitForHit(front, "/call?url=http://back/price")).isEqualTo("100");
  }

  interface InvalidMethods {
    String readRequest(HttpServletRequest request);

    CompletableFuture<String> returnFuture();

    @Transactional
    String openTransaction();
  }

  @Test
  void rejectsMethodsThatCannotBeCached() {
    for (Method method : InvalidMethods.class.getMethods()) {
      assertThatThrownBy(() -> MethodValidator.checkMethod(InvalidMethods.class, method))
          .hasMessageContaining(method.getName());
    }
  }

  private static void setPrice(int cents) {
    back.getBean(TestApplication.PriceWriter.class).setPrice(cents, () -> {});
  }

  private static String[] authenticateAs(String user) {
    return new String[] {
      "Authorization", "Basic " + HttpHeaders.encodeBasicAuth(user, "test", UTF_8)
    };
  }

  private static double getUncacheableCount(
      ConfigurableApplicationContext service, String endpoint, String reason) {
    return service
        .getBean(MeterRegistry.class)
        .counter("pulse.spring.uncacheable", "endpoint", endpoint, "reason", reason)
        .count();
  }

  private static String readUntracked(
      ConfigurableApplicationContext service, String target, String... header) {
    ResponseEntity<String> response = sendGet(service, target, header);
    assertThat(response.getHeaders().getFirst("Cache-Status")).endsWith("detail=untracked_input");
    return response.getBody();
  }

  private static String waitForHit(
      ConfigurableApplicationContext service, String target, String... header) {
    return Awaitility.await()
        .atMost(StoreCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> sendGet(service, target, header), SpringStarterTest::isHit)
        .getBody();
  }

  private static boolean isHit(ResponseEntity<?> response) {
    return response.getHeaders().containsHeaderValue("Cache-Status", "pulse; hit");
  }

  /** {@code header} is empty, or a name and a value. */
  private static ResponseEntity<String> sendGet(
      ConfigurableApplicationContext service, String target, String... header) {
    var request = CLIENT.get().uri(URI.create(getUrl(service) + target));
    return (header.length == 0 ? request : request.header(header[0], header[1]))
        .retrieve()
        .toEntity(String.class);
  }

  private static String getUrl(ConfigurableApplicationContext service) {
    return "http://127.0.0.1:" + service.getEnvironment().getProperty("local.server.port");
  }
}
