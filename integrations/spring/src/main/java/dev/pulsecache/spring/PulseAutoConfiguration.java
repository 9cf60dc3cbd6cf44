package dev.pulsecache.spring;

import dev.pulsecache.bridge.EmbeddedInstance;
import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.sidecar.api.HttpService;
import dev.pulsecache.spring.client.ClusterCalls;
import dev.pulsecache.spring.client.Credentials;
import dev.pulsecache.spring.client.FrameworkBeans;
import dev.pulsecache.spring.client.RestClientRouter;
import dev.pulsecache.spring.client.WebClientRouter;
import dev.pulsecache.spring.jdbc.DataSourcePostProcessor;
import dev.pulsecache.spring.method.CacheablePostProcessor;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.node.PulseProperties;
import dev.pulsecache.spring.shared.SharedBeanPostProcessor;
import dev.pulsecache.spring.tracking.Agent;
import dev.pulsecache.spring.tracking.TracingBaggage;
import dev.pulsecache.spring.web.ClientRequestFilter;
import dev.pulsecache.spring.web.ConcurrencyLimitFilter;
import dev.pulsecache.spring.web.LinkServer;
import dev.pulsecache.spring.web.RequestValve;
import dev.pulsecache.spring.web.ScopeFilter;
import dev.pulsecache.spring.web.ServerErrorFilter;
import dev.pulsecache.spring.web.ServerPorts;
import feign.Capability;
import jakarta.servlet.Filter;
import jakarta.servlet.ServletRequestListener;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import javax.sql.DataSource;
import liquibase.integration.spring.SpringLiquibase;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.beans.factory.annotation.AnnotatedBeanDefinition;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.availability.ApplicationAvailability;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.LivenessState;
import org.springframework.boot.availability.ReadinessState;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.boot.context.properties.source.InvalidConfigurationPropertyValueException;
import org.springframework.boot.flyway.autoconfigure.FlywayConfigurationCustomizer;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.boot.http.client.ClientHttpRequestFactoryBuilder;
import org.springframework.boot.http.client.HttpClientSettings;
import org.springframework.boot.http.client.autoconfigure.ClientHttpRequestFactoryBuilderCustomizer;
import org.springframework.boot.http.client.autoconfigure.reactive.ClientHttpConnectorBuilderCustomizer;
import org.springframework.boot.http.client.reactive.ClientHttpConnectorBuilder;
import org.springframework.boot.restclient.RestClientCustomizer;
import org.springframework.boot.tomcat.ConfigurableTomcatWebServerFactory;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.boot.web.servlet.ServletListenerRegistrationBean;
import org.springframework.boot.webclient.WebClientCustomizer;
import org.springframework.context.ApplicationContext;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Conditional;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Lazy;
import org.springframework.core.Ordered;
import org.springframework.core.PriorityOrdered;
import org.springframework.core.annotation.Order;
import org.springframework.core.env.ConfigurableEnvironment;
import org.springframework.core.env.Environment;
import org.springframework.http.client.reactive.ClientHttpConnector;
import org.springframework.util.ClassUtils;
import org.springframework.util.function.SingletonSupplier;

/** Makes the application an instance of a Pulse Cache cluster. */
// The RefreshListener must follow the listener that rebinds properties, which has no order.
@AutoConfiguration(
    afterName =
        "org.springframework.cloud.autoconfigure.ConfigurationPropertiesRebinderAutoConfiguration")
@Conditional(PulseEnabledCondition.class)
@EnableConfigurationProperties(PulseProperties.class)
public final class PulseAutoConfiguration {
  @Bean
  EmbeddedNode pulseNode(PulseProperties properties, ApplicationContext context)
      throws IOException {
    var node = new EmbeddedNode(properties);
    var _ =
        node.serviceNode
            .getTermination()
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    AvailabilityChangeEvent.publish(
                        context, failure, ReadinessState.REFUSING_TRAFFIC);
                    AvailabilityChangeEvent.publish(context, failure, LivenessState.BROKEN);
                  }
                });
    return node;
  }

  /** For the gRPC starter. As a default candidate, it would bind its meters a second time. */
  @Bean(defaultCandidate = false)
  EmbeddedInstance pulseInstance(EmbeddedNode node) {
    return node.embedded;
  }

  @Bean
  Credentials pulseCredentials(ConfigurableEnvironment environment, PulseProperties properties) {
    return new Credentials(environment, properties.cacheableHeaders());
  }

  @Bean
  LinkServer pulseLinkServer(EmbeddedNode node, Environment environment, Credentials credentials) {
    return new LinkServer(node, environment, credentials);
  }

  @Bean
  ClusterCalls pulseClusterCalls(
      EmbeddedNode node,
      Credentials credentials,
      ApplicationContext context,
      HttpClientSettings settings) {
    return new ClusterCalls(node, credentials, new TracingBaggage(context), settings);
  }

  /** Declared first, so that it also counts the refusals of the next filter. */
  @Bean
  FilterRegistrationBean<Filter> pulseServerErrorFilter(EmbeddedNode node) {
    return new FirstFilterRegistration(
        new ServerErrorFilter(node.serviceNode, HttpService.of(node.instance.service())));
  }

  @Bean
  FilterRegistrationBean<Filter> pulseConcurrencyLimitFilter(PulseProperties properties) {
    int limit =
        Objects.requireNonNullElse(
            properties.maxConcurrentRequests(), ConcurrencyLimitFilter.DEFAULT_LIMIT);
    return new FirstFilterRegistration(new ConcurrencyLimitFilter(limit));
  }

  @Bean
  FilterRegistrationBean<Filter> pulseClientRequestFilter(
      LinkServer server, EmbeddedNode node, Environment environment) {
    String basePath =
        environment
            .getProperty("management.endpoints.web.base-path", "/actuator")
            .replaceFirst("/$", "");
    List<String> probePaths =
        List.of(basePath + "/health", basePath + "/prometheus", "/livez", "/readyz");
    return new FirstFilterRegistration(
        new ClientRequestFilter(server, node.serviceNode.getPlainRequests(), probePaths));
  }

  @Bean
  @Lazy(false)
  CordonReadiness pulseCordonReadiness(
      EmbeddedNode node, ApplicationAvailability availability, ApplicationContext context) {
    return new CordonReadiness(node, availability, context);
  }

  @Bean
  FilterRegistrationBean<Filter> pulseScopeFilter(LinkServer server) {
    return new FirstFilterRegistration(new ScopeFilter(server));
  }

  /** Precedes even an application's filter with {@link Ordered#HIGHEST_PRECEDENCE}. */
  private static final class FirstFilterRegistration extends FilterRegistrationBean<Filter>
      implements PriorityOrdered {
    FirstFilterRegistration(Filter filter) {
      super(filter);
      setOrder(Ordered.HIGHEST_PRECEDENCE);
    }
  }

  @Bean
  ServletListenerRegistrationBean<ServletRequestListener> pulseRequestListener() {
    var registration =
        new ServletListenerRegistrationBean<ServletRequestListener>(
            new ScopeFilter.RequestListener());
    registration.setOrder(Ordered.HIGHEST_PRECEDENCE);
    return registration;
  }

  @Bean
  SmartInitializingSingleton pulseDataSourceCheck(
      PulseProperties properties, ApplicationContext context) {
    return () -> {
      List<String> names = List.of(context.getBeanNamesForType(DataSource.class));
      if (properties.dataSource() != null && !names.contains(properties.dataSource())) {
        throw new InvalidConfigurationPropertyValueException(
            "pulse.data-source",
            properties.dataSource(),
            "The data source beans are " + names + ".");
      }
    };
  }

  @Bean
  RefreshListener pulseRefreshListener(EmbeddedNode node, Credentials credentials) {
    return new RefreshListener(node, credentials);
  }

  @Bean
  ServerPorts pulseServerPorts() {
    return new ServerPorts();
  }

  /** Precedes the application's customizers, so it finds the factory that Spring Boot has set. */
  @Bean
  @Order(Ordered.HIGHEST_PRECEDENCE)
  RestClientCustomizer pulseRestClientCustomizer(ClusterCalls calls, ApplicationContext context) {
    List<Class<?>> types =
        List.of(
            ClientHttpRequestFactoryBuilder.class, ClientHttpRequestFactoryBuilderCustomizer.class);
    return FrameworkBeans.listCustomBeans(context, types).isEmpty()
        ? builder -> RestClientRouter.routeBootFactory(builder, calls)
        : builder -> RestClientRouter.routeFinalFactory(builder, calls);
  }

  /** Follows the application's customizers, which may have set another factory. */
  @Bean
  RestClientCustomizer pulseLastRestClientCustomizer(ClusterCalls calls) {
    return builder -> RestClientRouter.routeFinalFactory(builder, calls);
  }

  @Bean
  static CacheablePostProcessor pulseCacheablePostProcessor(
      ConfigurableApplicationContext context) {
    // Precedes the application's beans: a pool's running worker would keep its original code.
    Agent.install();
    ConfigurableListableBeanFactory beanFactory = context.getBeanFactory();
    for (String name : beanFactory.getBeanDefinitionNames()) {
      if (beanFactory.getBeanDefinition(name) instanceof AnnotatedBeanDefinition definition
          && definition.getMetadata().isAnnotated(EnableAutoConfiguration.class.getName())) {
        ApplicationCode.addOrganization(
            ClassUtils.resolveClassName(
                definition.getMetadata().getClassName(), context.getClassLoader()));
      }
    }
    return new CacheablePostProcessor(context);
  }

  @Bean
  static SharedBeanPostProcessor pulseSharedBeanPostProcessor(
      ConfigurableApplicationContext context) {
    return new SharedBeanPostProcessor(context.getBeanFactory());
  }

  @Bean
  static DataSourcePostProcessor pulseDataSourcePostProcessor(
      ObjectProvider<EmbeddedNode> node, ObjectProvider<PulseProperties> properties) {
    return new DataSourcePostProcessor(node, properties);
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(ConfigurableTomcatWebServerFactory.class)
  static class TomcatConfiguration {
    @Bean
    RequestValve.Installer pulseValveInstaller(ObjectProvider<LinkServer> server) {
      return new RequestValve.Installer(SingletonSupplier.of(server::getObject));
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(Capability.class)
  static class FeignConfiguration {
    @Bean
    Capability pulseFeignCapability(ClusterCalls calls, ApplicationContext context) {
      return new FeignRouter(calls, context);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(WebClientCustomizer.class)
  static class WebClientConfiguration {
    /** Follows the customizers of Spring Boot and of the application, which set the connector. */
    @Bean
    WebClientCustomizer pulseWebClientCustomizer(ClusterCalls calls, ApplicationContext context) {
      List<Class<?>> types =
          List.of(
              ClientHttpConnector.class,
              ClientHttpConnectorBuilder.class,
              ClientHttpConnectorBuilderCustomizer.class);
      boolean isCustomized = !FrameworkBeans.listCustomBeans(context, types).isEmpty();
      return builder ->
          WebClientRouter.routeConnector(
              builder, calls, context.getBean(ClientHttpConnector.class), isCustomized);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(FlywayConfigurationCustomizer.class)
  static class FlywayConfiguration {
    @Bean
    FlywayConfigurationCustomizer pulseFlywayCustomizer(ApplicationContext context) {
      return configuration -> {
        DataSource dataSource = configuration.getDataSource();
        DataSource tracked = trackMigrations(dataSource, context);
        if (!tracked.equals(dataSource)) {
          configuration.dataSource(tracked);
        }
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(SpringLiquibase.class)
  static class LiquibaseConfiguration {
    @Bean
    static BeanPostProcessor pulseLiquibasePostProcessor(ApplicationContext context) {
      return new BeanPostProcessor() {
        @Override
        public Object postProcessBeforeInitialization(Object bean, String beanName) {
          if (bean instanceof SpringLiquibase liquibase && liquibase.getDataSource() != null) {
            liquibase.setDataSource(trackMigrations(liquibase.getDataSource(), context));
          }
          return bean;
        }
      };
    }
  }

  /**
   * With its own user or URL, a migration tool has a {@code dataSource} that is not the tracked
   * bean.
   */
  private static DataSource trackMigrations(DataSource dataSource, ApplicationContext context) {
    String trackedName = context.getBean(PulseProperties.class).dataSource();
    if (trackedName == null
        || context.getBean(trackedName).equals(dataSource)
        || !mayBePostgres(dataSource)) {
      return dataSource;
    }
    EmbeddedNode node = context.getBean(EmbeddedNode.class);
    return DataSourcePostProcessor.wrapDataSource(dataSource, node, node.findTracker());
  }

  /** Returns true if the database is down, because a migration tool may wait for it. */
  private static boolean mayBePostgres(DataSource dataSource) {
    try (Connection connection = dataSource.getConnection()) {
      return connection.getMetaData().getDatabaseProductName().equals("PostgreSQL");
    } catch (SQLException _) {
      return true;
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(HealthIndicator.class)
  static class HealthConfiguration {
    @Bean
    HealthIndicator pulseHealthIndicator(EmbeddedNode node) {
      return new PulseHealthIndicator(node);
    }
  }
}
