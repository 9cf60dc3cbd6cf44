package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.getCacheStatus;
import static dev.pulsecache.spring.Requests.isHit;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.Requests.waitForJavaHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static dev.pulsecache.spring.TestServices.server;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import io.micrometer.core.instrument.MeterRegistry;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.http.ResponseEntity;
import org.springframework.jdbc.core.simple.JdbcClient;

@ExtendWith(TestServices.Extension.class)
class DatabaseTest {
  @BeforeEach
  void resetPrice() {
    setPrice(100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/price",
        "/price/wrapping-data-source",
        "/price/boot-executor",
        "/price/common-pool",
        "/inner/same/none",
        "/inner/pool/none",
        "/inner/scheduled-pool/none",
        "/inner/virtual/none",
        "/inner/new/none",
        "/price/wrapped-executor",
        "/task/coroutine",
        "/transactional-price"
      })
  void cachesQueryUntilTransactionCommits(String target) {
    assertThat(waitForHit(back, target)).isEqualTo("100");
    setPrice(101);
    assertThat(getBody(back, target)).isEqualTo("101");
  }

  @ParameterizedTest
  @ValueSource(strings = {"same", "common-pool", "pool", "scheduled-pool", "virtual", "new"})
  void doesNotCacheReadOfInnerCache(String thread) {
    for (String cache : List.of("spring", "caffeine", "mybatis")) {
      assertThat(readUncached("other_cache", back, "/inner/" + thread + "/" + cache))
          .isEqualTo("100");
    }
  }

  /** The driver loads column metadata once for each connection. */
  @Test
  void doesNotReportMetadataLookupAsExternalCall() {
    back.getBean("dataSource", HikariDataSource.class).getHikariPoolMXBean().softEvictConnections();
    assertThat(getCacheStatus(sendGet(back, "/native-price"))).doesNotContain("external_call");
    assertThat(waitForHit(back, "/native-price")).isEqualTo("100");
  }

  @Test
  void stopsTrackingKeyUntilItIsReadMoreOftenThanWritten() {
    var cents = new AtomicInteger(100);
    waitUntil(
        () -> {
          setPrice(cents.incrementAndGet());
          ResponseEntity<String> response = sendGet(back, "/price/often-written");
          assertThat(response.getBody()).isEqualTo(cents.toString());
          return getCacheStatus(response).endsWith("detail=rarely_reused");
        });
    assertThat(waitForHit(back, "/price/often-written")).isEqualTo(cents.toString());
  }

  @Test
  void neverServesRolledBackValue() {
    PriceController prices = back.getBean(PriceController.class);
    Runnable readAndFail =
        () -> {
          assertThat(waitForHit(back, "/price")).isEqualTo("100");
          assertThat(prices.getPrice()).isEqualTo("666");
          assertThat(prices.getCents()).isEqualTo(666);
          throw new IllegalStateException("roll back");
        };
    assertThat(prices.getPrice()).isEqualTo("100");
    waitForJavaHit(
        PriceController.centsRunCount, () -> assertThat(prices.getCents()).isEqualTo(100));
    assertThatThrownBy(() -> prices.setPrice(666, readAndFail)).hasMessage("roll back");
    assertThat(prices.getCents()).isEqualTo(100);
    assertThat(getBody(back, "/price")).isEqualTo("100");
    assertThat(prices.getPrice()).isEqualTo("100");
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
    assertThat(getBody(front, target)).isEqualTo(expected);
    assertThat(waitForHit(front, target)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "untracked-table, untracked_table, 100",
    "other-data-source, untracked_data_source, 100",
    "own-connection, external_call, 100",
    "sql-error, sql_error, fallback"
  })
  void reportsUntrackedQuery(String mode, String reason, String expected) {
    assertThat(readUncached(reason, back, "/price/" + mode)).isEqualTo(expected);
    MeterRegistry registry = back.getBean(MeterRegistry.class);
    assertThat(
            registry
                .counter("pulse.spring.uncacheable", "endpoint", "back.getPrice", "reason", reason)
                .count())
        .isPositive();
  }

  @Test
  void doesNotCacheFallbackAfterPoolTimeout() throws Exception {
    List<Connection> connections = new ArrayList<>();
    try {
      for (int index = 0; index < 4; index++) {
        connections.add(back.getBean(DataSource.class).getConnection());
      }
      ResponseEntity<String> response = sendGet(back, "/price/fallback");
      assertThat(response.getBody()).isEqualTo("fallback");
      assertThat(getCacheStatus(response)).endsWith("detail=sql_error");
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
    assertThat(getBody(back, "/price/fallback")).isEqualTo("100");
  }

  @Test
  void tracksEagerAndLazyAssociationsOfReturnedEntity() {
    JpaController controller = back.getBean(JpaController.class);
    assertThat(waitForHit(back, "/owners/1")).contains("Oslo", "Cat");
    controller.renameCity("Bergen");
    assertThat(getBody(back, "/owners/1")).contains("Bergen", "Cat");
    assertThat(waitForHit(back, "/owners/1")).contains("Bergen", "Cat");
    controller.renamePet("Dog");
    assertThat(getBody(back, "/owners/1")).contains("Bergen", "Dog");
  }

  @Test
  void keepsEntityCachedWhileOtherRowsChange() {
    waitForHit(back, "/owners/3");
    JdbcClient jdbc = back.getBean(JdbcClient.class);
    int hitCount = 0;
    for (int id = 100; id < 110; id++) {
      jdbc.sql("INSERT INTO city VALUES (?, 'Other')").param(id).update();
      jdbc.sql("UPDATE pet SET name = name WHERE id = 1").update();
      jdbc.sql("UPDATE owner SET name = name WHERE id = 1").update();
      hitCount += isHit(sendGet(back, "/owners/3")) ? 1 : 0;
    }
    assertThat(hitCount).isGreaterThan(5); // A lease may lapse on a busy machine.
  }

  @Test
  void cachesEntityInResponseEntity() {
    assertThat(waitForHit(back, "/owners/3/response")).contains("Owner 3");
  }

  /** Hibernate throws and catches an exception when it binds the collection. */
  @Test
  void cachesQueryWithCollectionParameter() {
    String cities = waitForHit(back, "/owner-cities?ids=1,3");

    back.getBean(JpaController.class).renameCity("Narvik");

    assertThat(getBody(back, "/owner-cities?ids=1,3")).isEqualTo("[\"Narvik\",\"Narvik\"]");
    back.getBean(JpaController.class).renameCity(cities.split("\"", -1)[1]);
  }

  @Test
  void cachesEachPage() {
    assertThat(waitForHit(back, "/owners?size=2&sort=id")).contains("[\"Owner 1\",\"Owner 2\"]");
    assertThat(waitForHit(back, "/owners?size=2&sort=id&page=1")).contains("[\"Owner 3\"]");
    assertThat(waitForHit(back, "/owners?size=2&sort=id,desc"))
        .contains("[\"Owner 3\",\"Owner 2\"]");
  }

  @Test
  void separatesTenantsAndFiltersOfOpenSession() {
    assertThat(waitForHit(back, "/notes", "Jpa-Tenant", "a")).isEqualTo("[\"a-en\",\"a-de\"]");
    assertThat(waitForHit(back, "/notes", "Jpa-Tenant", "b")).isEqualTo("[\"b-en\"]");
    assertThat(waitForHit(back, "/notes", "Jpa-Tenant", "a", "Language", "de"))
        .isEqualTo("[\"a-de\"]");
    assertThat(waitForHit(back, "/notes", "Jpa-Tenant", "a", "Language", "en"))
        .isEqualTo("[\"a-en\"]");
  }

  @Test
  void bypassesCacheIfSessionHoldsEntities() {
    assertThat(waitForHit(back, "/owners/2")).contains("Owner 2");
    assertThat(readUncached("open_connection", back, "/owners/2", "Rename", "Unsaved"))
        .contains("Unsaved");
    assertThat(getBody(back, "/owners/2")).contains("Owner 2");
  }

  @Test
  void doesNotCacheReadOfSecondLevelCache() {
    assertThat(readUncached("other_cache", back, "/country")).contains("Norway");
  }

  static void setPrice(int cents) {
    back.getBean(PriceController.class).setPrice(cents, () -> {});
  }
}
