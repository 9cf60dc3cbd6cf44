package dev.pulsecache.spring;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.context.annotation.Bean;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.dao.DataAccessException;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

@RestController
class PriceController {
  private static final String QUERY = "SELECT cents FROM prices WHERE id = 1";
  static final AtomicInteger centsRunCount = new AtomicInteger();

  private final JdbcClient jdbc;
  private final AsyncTaskExecutor executor;
  private final JdbcClient otherJdbc;
  private final JdbcClient wrappingJdbc;

  @Bean(defaultCandidate = false)
  static DataSource otherDataSource() {
    return new DriverManagerDataSource(TestServices.server.getUrl());
  }

  @Bean(defaultCandidate = false)
  static DataSource wrappingDataSource(DataSource dataSource) {
    return new DelegatingDataSource(dataSource);
  }

  PriceController(
      JdbcClient jdbc,
      AsyncTaskExecutor executor,
      @Qualifier("otherDataSource") DataSource other,
      @Qualifier("wrappingDataSource") DataSource wrapping) {
    otherJdbc = JdbcClient.create(other);
    wrappingJdbc = JdbcClient.create(wrapping);
    this.jdbc = jdbc;
    this.executor = executor;
  }

  private String runQuery(String sql) {
    return jdbc.sql(sql).query(String.class).single();
  }

  private String queryPrice() {
    return runQuery(QUERY);
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping({"/price", "/secured/price"})
  String getPrice() {
    return queryPrice();
  }

  /** Java code gets hits only for a primitive result. */
  @PulseCacheable
  int getCents() {
    centsRunCount.incrementAndGet();
    return Integer.parseInt(queryPrice());
  }

  @PulseCacheable
  @GetMapping("/price/{mode}")
  String getPrice(@PathVariable String mode) throws SQLException {
    return switch (mode) {
      case "common-pool" -> CompletableFuture.supplyAsync(this::queryPrice).join();
      case "boot-executor" -> executor.submitCompletable(this::queryPrice).join();
      case "wrapped-executor" ->
          CompletableFuture.supplyAsync(
                  this::queryPrice, PulseCache.wrapExecutor(Thread::startVirtualThread))
              .join();
      case "untracked-table" -> runQuery("SELECT 100 * id FROM untracked");
      case "sql-error" -> queryWithFallback("SELECT cents / 0 FROM prices");
      case "fallback" -> queryWithFallback(QUERY);
      case "own-connection" -> queryOwnConnection();
      case "other-data-source" -> otherJdbc.sql(QUERY).query(String.class).single();
      case "wrapping-data-source" -> wrappingJdbc.sql(QUERY).query(String.class).single();
      default -> queryPrice();
    };
  }

  private String queryWithFallback(String sql) {
    try {
      return runQuery(sql);
    } catch (DataAccessException _) {
      return "fallback";
    }
  }

  private static String queryOwnConnection() throws SQLException {
    try (Connection connection = DriverManager.getConnection(TestServices.server.getUrl());
        ResultSet row = connection.createStatement().executeQuery(QUERY)) {
      return row.next() ? row.getString(1) : "";
    }
  }

  @PulseCacheable
  @Transactional(readOnly = true)
  @GetMapping("/transactional-price")
  String getPriceInTransaction() {
    return queryPrice();
  }

  @Transactional
  @PutMapping("/price")
  void putPrice(@RequestBody String cents) {
    setPrice(Integer.parseInt(cents), () -> {});
  }

  @Transactional
  void setPrice(int cents, Runnable beforeCommit) {
    jdbc.sql("UPDATE prices SET cents = ?").param(cents).update();
    beforeCommit.run();
  }
}
