package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.authenticateAs;
import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.getCacheStatus;
import static dev.pulsecache.spring.Requests.isHit;
import static dev.pulsecache.spring.Requests.postToAdmin;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.cluster;
import static dev.pulsecache.spring.TestServices.front;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.diagnostics.CallExplanation;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.core.env.MapPropertySource;
import org.springframework.http.ResponseEntity;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

@ExtendWith(TestServices.Extension.class)
class OperationTest {
  private static final String CALL_TARGET = "/call?url=http://back/price";

  @BeforeEach
  void resetPrice() {
    DatabaseTest.setPrice(100);
  }

  @Test
  void explainsHitsAndMisses() throws IOException {
    assertThat(waitForHit(back, "/price/plain")).isEqualTo("100");
    assertThat(explainCall("mode=plain").dependencies().toString()).contains("prices", "id");
    assertThat(getBody(back, "/price/untracked-table")).isEqualTo("100");
    assertThat(explainCall("mode=untracked-table").state()).contains("not cached", "untracked");
    assertThat(explainCall("mode=unused").state()).contains("no recent request");
  }

  @Test
  void switchesCachingOffAtCallersToo() throws IOException {
    assertThat(waitForHit(front, CALL_TARGET)).isEqualTo("100");
    setMode("back.getPrice", CacheMode.OFF);
    try {
      assertThat(readUncached("disabled", back, "/price")).isEqualTo("100");
      assertThat(readUncached("untracked_input", front, CALL_TARGET)).isEqualTo("100");
    } finally {
      setMode("back.getPrice", null);
    }
    assertThat(waitForHit(front, CALL_TARGET)).isEqualTo("100");
  }

  @Test
  void keepsRequestContextWhileCachingIsOff() throws IOException {
    setMode("back", CacheMode.OFF);
    try {
      assertThat(getBody(back, "/amount", "Accept-Language", "de-DE")).isEqualTo("1.234,50");
      assertThat(getBody(back, "/current-user", authenticateAs("ada"))).isEqualTo("ada");
      String target = "/response?status=200&name=Cache-Control&value=max-age=600";
      assertThat(sendGet(back, target).getHeaders().getCacheControl()).isEqualTo("no-store");
      assertThat(getBody(back, "/owners/1")).contains("\"pets\":[{");
    } finally {
      setMode("back", null);
    }
  }

  @Test
  void findsUntrackedInputInShadowMode() throws IOException {
    setMode("back.countShadowRuns", CacheMode.SHADOW);
    try {
      assertThat(readUncached("audit_failed", back, "/shadow-runs")).isNotEmpty();
      var backup = front.getBean(EmbeddedNode.class).serviceNode;
      StoreCluster.waitUntil(() -> backup.hasFailedAudit("back.countShadowRuns"));
      backup.overrideCacheMode("back.countShadowRuns", null).join();
    } finally {
      setMode("back.countShadowRuns", null);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Shadow mode compares a result whose expiry permits it to read a clock",
      withExceptions = AssertionError.class)
  void shadowModeAcceptsClockUnderLongExpiry() throws IOException {
    String endpoint = "back.readTimeOfDay";
    var node = back.getBean(EmbeddedNode.class).serviceNode;
    waitForHit(back, "/shadow-time");
    setMode(endpoint, CacheMode.SHADOW);
    try {
      for (int index = 0; index < 2000 && !node.hasFailedAudit(endpoint); index++) {
        sendGet(back, "/shadow-time");
      }
      assertThat(node.hasFailedAudit(endpoint)).isFalse();
    } finally {
      var backup = front.getBean(EmbeddedNode.class).serviceNode;
      StoreCluster.waitUntil(
          () -> backup.hasFailedAudit(endpoint) == node.hasFailedAudit(endpoint));
      backup.overrideCacheMode(endpoint, null).join();
      setMode(endpoint, null);
    }
  }

  @Test
  void revokesResultsWhenItStops() {
    assertThat(waitForHit(front, CALL_TARGET)).isEqualTo("100");
    back.close();
    try {
      assertThat(isHit(sendGet(front, CALL_TARGET))).isFalse();
    } finally {
      TestServices.startBack();
    }
    assertThat(waitForHit(front, CALL_TARGET)).isEqualTo("100");
  }

  @Test
  void refusesToStartDisabledWhileTablesAreTracked() {
    String url = TestServices.server.getUrl();
    assertThatThrownBy(() -> startDisabled(url, "dataSource"))
        .hasMessageContainingAll("pulse.enabled", "pulse postgres detach");
    startDisabled(url, "");
    startDisabled(url.replaceFirst("/\\w+\\?", "/template1?"), "dataSource");
  }

  private static void startDisabled(String url, String dataSourceName) {
    try (var context = new AnnotationConfigApplicationContext()) {
      Map<String, Object> settings =
          Map.of("pulse.enabled", "false", "pulse.data-source", dataSourceName);
      context
          .getEnvironment()
          .getPropertySources()
          .addFirst(new MapPropertySource("test", settings));
      context.registerBean("dataSource", DataSource.class, () -> new DriverManagerDataSource(url));
      context.register(DisabledPulseAutoConfiguration.class);
      context.refresh();
    }
  }

  @Test
  void separatesTenantsWhoseSchemaThePoolSelects() throws Exception {
    try (var _ =
        TestServices.restartBack(
            "--spring.datasource.type=" + TenantDataSource.class.getName(),
            "--pulse.pool-settings=search_path")) {
      assertThat(waitForHit(back, "/price")).isEqualTo("100");
      assertThat(waitForHit(back, "/price", "Schema", "a")).isEqualTo("1");
      assertThat(waitForHit(back, "/price", "Schema", "b")).isEqualTo("2");
    }
  }

  @Test
  void servesDefaultTenantsResultToNoOtherTenant() throws Exception {
    try (var _ =
        TestServices.restartBack("--spring.datasource.type=" + TenantDataSource.class.getName())) {
      for (String target : List.of("/price", "/transactional-price", "/native-price")) {
        assertThat(waitForHit(back, target)).isEqualTo("100");
        assertThat(readUncached("untracked_session", back, target, "Schema", "a")).isEqualTo("1");
        assertThat(readUncached("untracked_session", back, target, "Tenant", "b")).isEqualTo("2");
        assertThat(waitForHit(back, target)).isEqualTo("100");
      }
    }
  }

  @Test
  void refusesRequestsBeyondConcurrencyLimit() throws Exception {
    try (var _ = TestServices.restartBack("--pulse.max-concurrent-requests=1");
        Connection connection = TestServices.server.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; LOCK TABLE prices");
      var blocked =
          CompletableFuture.supplyAsync(
              () -> getBody(back, "/price/own-connection"), Thread::startVirtualThread);
      waitUntil(() -> statement.executeQuery("SELECT FROM pg_locks WHERE NOT granted").next());
      ResponseEntity<String> refused = sendGet(back, "/unannotated");
      assertThat(refused.getStatusCode().value()).isEqualTo(503);
      assertThat(refused.getBody()).contains("pulse.max-concurrent-requests is 1");
      statement.execute("ROLLBACK");
      assertThat(blocked.join()).isEqualTo("100");
      waitUntil(() -> getBody(back, "/unannotated").startsWith("run"));
    }
  }

  /** This pool hands out a connection in the state in which it came back. */
  @Test
  void staysFreshOnTomcatPoolWithoutAutoCommit() throws Exception {
    try (var _ =
        TestServices.restartBack(
            "--spring.datasource.type=org.apache.tomcat.jdbc.pool.DataSource",
            "--spring.datasource.tomcat.default-auto-commit=false")) {
      for (int cents = 101; cents < 105; cents++) {
        DatabaseTest.setPrice(cents);
        for (String target : List.of("/price", "/transactional-price")) {
          assertThat(getBody(back, target)).isEqualTo("" + cents);
          assertThat(waitForHit(back, target)).isEqualTo("" + cents);
        }
      }
    }
  }

  @Test
  void readsUncachedAndReportsOutageWhileStoreHasNoQuorum() throws IOException {
    assertThat(waitForHit(back, "/price")).isEqualTo("100");
    List<String> replicaIds = List.of("store-0-0", "store-0-1");
    replicaIds.forEach(cluster::stopProcess);
    try {
      assertThat(readUncached("store_unavailable", back, "/price")).isEqualTo("100");
      assertThat(readUncached("store_unavailable", front, CALL_TARGET)).isEqualTo("100");
      assertThat(getBody(back, "/price/outage")).isEqualTo("100");
      assertThat(explainCall("mode=outage").state()).contains("store");
      assertThatThrownBy(() -> DatabaseTest.setPrice(101))
          .hasStackTraceContaining("the write barrier failed");
      ResponseEntity<String> health = sendGet(back, "/actuator/health");
      assertThat(health.getStatusCode().value()).isEqualTo(503);
      assertThat(health.getBody()).contains("store");
      assertThat(getBody(back, "/actuator/health/readiness")).contains("UP");
    } finally {
      replicaIds.forEach(cluster::startProcess);
    }
    assertThat(waitForHit(front, CALL_TARGET)).isEqualTo("100");
    assertThat(sendGet(back, "/actuator/health").getStatusCode().value()).isEqualTo(200);
  }

  @Test
  void servesNoHitAfterItsManagerFails() {
    assertThat(waitForHit(front, "/constant")).isEqualTo("constant");
    ServiceNode node = front.getBean(EmbeddedNode.class).serviceNode;
    var _ =
        node.clearCache(
            _ -> {
              throw new OutOfMemoryError("injected");
            });
    try {
      assertThat(node.getTermination()).failsWithin(StoreCluster.TIMEOUT);
      ResponseEntity<String> response = sendGet(front, "/constant");
      assertThat(response.getBody()).isEqualTo("constant");
      assertThat(getCacheStatus(response)).endsWith("detail=node_failed");
      assertThat(getBody(front, "/actuator/health")).contains("DOWN", "injected");
      waitUntil(() -> getBody(front, "/actuator/health/liveness").contains("DOWN"));
    } finally {
      front.close();
      TestServices.startFront();
    }
  }

  private static CallExplanation explainCall(String query) throws IOException {
    var request = new CacheRoutes.ExplainRequest("back.getPrice", null, query);
    return postToAdmin(CacheRoutes.EXPLAIN_PATH, request, CallExplanation.class);
  }

  private static void setMode(String target, CacheMode mode) throws IOException {
    postToAdmin(CacheRoutes.MODES_PATH, new CacheRoutes.ModeChange(target, mode), Object.class);
  }
}
