package dev.pulsecache.spring;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.context.properties.source.InvalidConfigurationPropertyValueException;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;

/** Fails the start-up with {@code pulse.enabled=false} if the database would refuse its commits. */
@AutoConfiguration
@ConditionalOnBooleanProperty(name = "pulse.enabled", havingValue = false)
public final class DisabledPulseAutoConfiguration {
  private static final Logger logger =
      LoggerFactory.getLogger(DisabledPulseAutoConfiguration.class);

  @Bean
  SmartInitializingSingleton pulseBarrierCheck(ApplicationContext context) {
    return () -> {
      String name = context.getEnvironment().getProperty("pulse.data-source", "");
      if (context.containsBean(name) && requiresBarrier(context.getBean(name, DataSource.class))) {
        throw new InvalidConfigurationPropertyValueException(
            "pulse.enabled",
            false,
            "The database of pulse.data-source refuses changes of tracked tables that do not pass the"
                + " write barrier. To stop caching, keep the starter enabled and run \"pulse cache"
                + " off\". To run without the cluster, run \"pulse postgres detach\" first. If this"
                + " service never writes, leave pulse.data-source empty.");
      }
    };
  }

  private static boolean requiresBarrier(DataSource dataSource) {
    try (Connection connection = dataSource.getConnection();
        ResultSet tables = connection.getMetaData().getTables(null, "pulse", "binding", null);
        Statement statement = connection.createStatement()) {
      boolean isEnforced =
          tables.next()
              && statement.executeQuery("SELECT FROM pulse.binding WHERE is_enforced").next();
      if (!connection.getAutoCommit()) {
        connection.commit(); // HikariCP would roll back the role and schema that it has set.
      }
      return isEnforced;
    } catch (SQLException e) {
      logger.warn("Cannot check whether the database requires the write barrier: {}", e.toString());
      return false;
    }
  }
}
