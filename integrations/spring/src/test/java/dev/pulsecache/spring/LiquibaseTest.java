package dev.pulsecache.spring;

import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import javax.sql.DataSource;
import liquibase.integration.spring.SpringLiquibase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.beans.factory.config.BeanPostProcessor;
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
  void leavesDataSourceOfAnotherProductUnchanged() {
    var metadata = createStub(DatabaseMetaData.class, "H2");
    DataSource dataSource = createStub(DataSource.class, createStub(Connection.class, metadata));
    var liquibase = new SpringLiquibase();
    liquibase.setDataSource(dataSource);

    back.getBean("pulseLiquibasePostProcessor", BeanPostProcessor.class)
        .postProcessBeforeInitialization(liquibase, "liquibase");

    assertThat(liquibase.getDataSource()).isSameAs(dataSource);
  }

  /** Returns an object whose methods return {@code result}, or nothing. */
  private static <T> T createStub(Class<T> type, Object result) {
    InvocationHandler handler =
        (_, method, _) -> method.getName().equals("toString") ? "stub" : result;
    return type.cast(
        Proxy.newProxyInstance(
            LiquibaseTest.class.getClassLoader(), new Class<?>[] {type}, handler));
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
