package dev.pulsecache.spring;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.postgres.PostgresTracker;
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

/** Proxies every data source bean, so that each connection is a {@link TrackedConnection}. */
record DataSourcePostProcessor(
    ObjectProvider<EmbeddedNode> nodeProvider, ObjectProvider<PulseProperties> properties)
    implements BeanPostProcessor {
  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (!(bean instanceof DataSource dataSource)) {
      return bean;
    }
    EmbeddedNode node = nodeProvider.getObject();
    PostgresTracker tracker =
        beanName.equals(properties.getObject().dataSource())
            ? node.createTracker(dataSource)
            : null;
    var factory = new ProxyFactory(bean);
    // A subclass keeps the bean injectable by its class, such as HikariDataSource.
    factory.setProxyTargetClass(!Modifier.isFinal(bean.getClass().getModifiers()));
    MethodInterceptor interceptor =
        invocation ->
            invocation.getMethod().getName().equals("getConnection")
                ? openConnection(invocation, node, tracker)
                : invocation.proceed();
    factory.addAdvice(interceptor);
    return factory.getProxy();
  }

  private static Connection openConnection(
      MethodInvocation invocation, EmbeddedNode node, @Nullable PostgresTracker tracker)
      throws Throwable {
    try {
      return TrackedConnection.wrapConnection(
          (Connection) requireNonNull(invocation.proceed()), node, tracker);
    } catch (SQLException | RuntimeException e) {
      node.monitor.markUncacheable(
          InputMonitor.attributeOperation(), InputMonitor.Reason.SQL_ERROR);
      throw e;
    }
  }
}
