package dev.pulsecache.spring.jdbc;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.postgres.PostgresTracker;
import dev.pulsecache.postgres.SqlScope;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.node.PulseProperties;
import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.TrackingScope;
import java.lang.reflect.Modifier;
import java.sql.Connection;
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
    ConnectionInterceptor interceptor =
        invocation ->
            invocation.getMethod().getName().equals("getConnection")
                ? openConnection(invocation, node, tracker)
                : invocation.proceed();
    factory.addAdvice(interceptor);
    return (DataSource) factory.getProxy();
  }

  private static Connection openConnection(
      MethodInvocation invocation, EmbeddedNode node, @Nullable PostgresTracker tracker)
      throws Throwable {
    return ObservedConnection.callDriver(
        () -> {
          var connection = (Connection) requireNonNull(invocation.proceed());
          return ObservedConnection.wrapConnection(
              tracker == null
                  ? connection
                  : tracker.wrapConnection(connection, node.serviceNode, new ThreadScope()),
              tracker != null);
        });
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
