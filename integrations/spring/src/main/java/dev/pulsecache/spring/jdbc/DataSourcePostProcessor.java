package dev.pulsecache.spring.jdbc;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.postgres.PostgresTracker;
import dev.pulsecache.postgres.SqlScope;
import dev.pulsecache.postgres.jdbc.DataSources;
import dev.pulsecache.postgres.jdbc.PoolSetup;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.node.PulseProperties;
import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.TrackingScope;
import java.lang.reflect.Modifier;
import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanPostProcessor;

/** Proxies every data source bean, and passes the connections of one to the tracker. */
public record DataSourcePostProcessor(
    ObjectProvider<EmbeddedNode> nodeProvider, ObjectProvider<PulseProperties> properties)
    implements BeanPostProcessor {
  /** Marks the proxies whose statements are observed. */
  public interface ConnectionInterceptor extends MethodInterceptor {}

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (!(bean instanceof DataSource dataSource)) {
      return bean;
    }
    EmbeddedNode node = nodeProvider.getObject();
    boolean isTracked = beanName.equals(properties.getObject().dataSource());
    return wrapDataSource(
        dataSource,
        node,
        isTracked ? node.createTracker(dataSource, properties.getObject().poolSettings()) : null);
  }

  /** {@code tracker} is null for a data source of another database. */
  public static DataSource wrapDataSource(
      DataSource dataSource, EmbeddedNode node, @Nullable PostgresTracker tracker) {
    var factory = new ProxyFactory(dataSource);
    // A subclass keeps the bean injectable by its class, such as HikariDataSource.
    factory.setProxyTargetClass(!Modifier.isFinal(dataSource.getClass().getModifiers()));
    // The transaction of another class may hold SET LOCAL for its borrower.
    boolean commitsSetup = tracker != null && DataSources.isUniform(dataSource);
    ConnectionInterceptor interceptor =
        invocation ->
            invocation.getMethod().getName().equals("getConnection")
                ? openConnection(invocation, node, tracker, commitsSetup)
                : invocation.proceed();
    factory.addAdvice(interceptor);
    return (DataSource) factory.getProxy();
  }

  private static Connection openConnection(
      MethodInvocation invocation,
      EmbeddedNode node,
      @Nullable PostgresTracker tracker,
      boolean commitsSetup)
      throws Throwable {
    return ObservedConnection.callDriver(
        () -> {
          var connection = (Connection) requireNonNull(invocation.proceed());
          if (commitsSetup) {
            commitPoolSetup(connection);
          }
          return ObservedConnection.wrapConnection(
              tracker == null
                  ? connection
                  : tracker.wrapConnection(connection, node.serviceNode, new ThreadScope()),
              tracker != null);
        });
  }

  /** Otherwise the rollback after a failed barrier would undo the pool's role and schema. */
  private static void commitPoolSetup(Connection connection) throws SQLException {
    try {
      var _ = PoolSetup.tryCommitSetup(connection);
    } catch (SQLException e) {
      try (connection) {
        throw e;
      }
    }
  }

  private static final class ThreadScope implements SqlScope {
    @Override
    public @Nullable ReadContext findContext() {
      TrackingScope scope = TrackingScope.attributeOperation();
      if (!scope.isCacheable) {
        scope.markUncacheable(MissCause.EARLY_QUERY);
      }
      return scope.findContext();
    }

    @Override
    public void reportUncacheable(UnsavedReason reason, String detail) {
      TrackingScope.attributeOperation()
          .markUncacheable(
              reason == UnsavedReason.ERROR
                  ? MissCause.SQL_ERROR
                  : new MissCause(MissCause.toTag(reason), detail, reason));
    }
  }
}
