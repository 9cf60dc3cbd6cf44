package dev.pulsecache.spring;

import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import liquibase.integration.spring.SpringLiquibase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

@ExtendWith(TestServices.Extension.class)
class LiquibaseTest {
  /** Replaces the changelog's run, in which Liquibase would send usage data to its makers. */
  private static final class Migration extends SpringLiquibase {
    int updatedRowCount;

    @Override
    public void afterPropertiesSet() {
      updatedRowCount =
          new JdbcTemplate(getDataSource()).update("UPDATE country SET name = name WHERE id = 1");
    }
  }

  @Test
  void migrationWithItsOwnUserPassesBarrier() {
    String url = TestServices.server.getUrl().replaceFirst("\\?.*", "");
    var migration = new Migration();
    migration.setDataSource(new DriverManagerDataSource(url, "migrator", ""));

    back.getAutowireCapableBeanFactory().initializeBean(migration, "liquibase");

    assertThat(migration.updatedRowCount).isOne();
  }
}
