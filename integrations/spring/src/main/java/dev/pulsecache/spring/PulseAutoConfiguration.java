package dev.pulsecache.spring;

import jakarta.servlet.Filter;
import java.io.IOException;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.boot.http.client.ClientHttpRequestFactoryBuilder;
import org.springframework.boot.http.client.HttpClientSettings;
import org.springframework.boot.restclient.RestClientCustomizer;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.core.Ordered;
import org.springframework.core.env.Environment;
import org.springframework.core.task.TaskDecorator;
import tools.jackson.databind.json.JsonMapper;

/** Makes the application an instance of a Pulse Cache cluster. */
@AutoConfiguration
@ConditionalOnBooleanProperty(name = "pulse.enabled", matchIfMissing = true)
@EnableConfigurationProperties(PulseProperties.class)
public final class PulseAutoConfiguration {
  @Bean
  EmbeddedNode pulseNode(PulseProperties properties) throws IOException {
    return new EmbeddedNode(properties);
  }

  @Bean
  LinkServer pulseLinkServer(EmbeddedNode node, Environment environment) {
    return new LinkServer(node, environment);
  }

  @Bean
  FilterRegistrationBean<Filter> pulseScopeFilter(LinkServer server) {
    var registration = new FilterRegistrationBean<Filter>(new ScopeFilter(server));
    registration.setOrder(Ordered.HIGHEST_PRECEDENCE);
    return registration;
  }

  @Bean
  RestClientCustomizer pulseRestClientCustomizer(
      EmbeddedNode node,
      ClientHttpRequestFactoryBuilder<?> factoryBuilder,
      HttpClientSettings settings) {
    return new RestClientRouter(node, () -> factoryBuilder.build(settings));
  }

  @Bean
  static ExternalCallDetector pulseExternalCallDetector(ObjectProvider<EmbeddedNode> node) {
    return new ExternalCallDetector(node);
  }

  @Bean
  TaskDecorator pulseTaskDecorator() {
    return TrackingScope::wrapTask;
  }

  @Bean
  static CacheablePostProcessor pulseCacheablePostProcessor(
      ObjectProvider<EmbeddedNode> node, ObjectProvider<JsonMapper> mapper) {
    return new CacheablePostProcessor(node, mapper);
  }

  @Bean
  static DataSourcePostProcessor pulseDataSourcePostProcessor(
      ObjectProvider<EmbeddedNode> node, ObjectProvider<PulseProperties> properties) {
    return new DataSourcePostProcessor(node, properties);
  }
}
