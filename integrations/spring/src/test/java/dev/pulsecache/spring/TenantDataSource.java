package dev.pulsecache.spring;

import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;

/** A pool that selects the schema that a header or a thread-local names, or else the default. */
public class TenantDataSource extends HikariDataSource {
  @Override
  public Connection getConnection() throws SQLException {
    String tenant =
        RequestContextHolder.getRequestAttributes() instanceof ServletRequestAttributes attributes
            ? attributes.getRequest().getHeader("Schema")
            : null;
    if (tenant == null) {
      tenant = ContextController.TENANT.get();
    }
    Connection connection = super.getConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET search_path = " + (tenant == null ? "DEFAULT" : tenant));
    }
    return connection;
  }
}
