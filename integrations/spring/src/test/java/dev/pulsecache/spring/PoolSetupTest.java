package dev.pulsecache.spring;

import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.postgres.PostgresTracker;
import dev.pulsecache.spring.jdbc.DataSourcePostProcessor;
import dev.pulsecache.spring.node.EmbeddedNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import javax.sql.DataSource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.core.env.MapPropertySource;
import org.springframework.jdbc.core.JdbcTemplate;

/** With {@code autoCommit=false}, HikariCP sets a connection's role in an open transaction. */
@ExtendWith(TestServices.Extension.class)
final class PoolSetupTest {
  @AutoClose private final HikariDataSource pool = new HikariDataSource();

  @BeforeEach
  void configurePool() {
    pool.setJdbcUrl(TestServices.server.getUrl().replaceFirst("/\\w+\\?", "/template1?"));
    pool.setMaximumPoolSize(1);
    pool.setAutoCommit(false);
    pool.setConnectionInitSql("SET ROLE application");
  }

  @Test
  void rollbackOfFirstTransactionKeepsRole() throws SQLException {
    try (var tracker = new PostgresTracker(pool);
        Connection connection =
            DataSourcePostProcessor.wrapDataSource(
                    pool, TestServices.back.getBean(EmbeddedNode.class), tracker)
                .getConnection()) {
      connection.rollback(); // As after a failed barrier.
    }

    assertThat(fetchRole()).isEqualTo("application");
  }

  @Test
  void checkOfDisabledStarterKeepsRole() {
    try (var context = new AnnotationConfigApplicationContext()) {
      Map<String, Object> settings =
          Map.of("pulse.enabled", "false", "pulse.data-source", "dataSource");
      context
          .getEnvironment()
          .getPropertySources()
          .addFirst(new MapPropertySource("test", settings));
      context.registerBean("dataSource", DataSource.class, () -> pool);
      context.register(DisabledPulseAutoConfiguration.class);
      context.refresh();

      assertThat(fetchRole()).isEqualTo("application");
    }
  }

  private String fetchRole() {
    return new JdbcTemplate(pool).queryForObject("SELECT current_user", String.class);
  }
}
