package dev.pulsecache.springgrpc;

import dev.pulsecache.bridge.EmbeddedInstance;
import dev.pulsecache.grpc.FrameworkAdapter;
import dev.pulsecache.grpc.PulseGrpc;
import dev.pulsecache.spring.PulseEnabledCondition;
import java.util.List;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.grpc.client.autoconfigure.GrpcClientProperties;
import org.springframework.boot.grpc.server.autoconfigure.GrpcServerProperties;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Conditional;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.env.Environment;
import org.springframework.grpc.client.ClientInterceptorsConfigurer;
import org.springframework.grpc.server.GlobalServerInterceptor;
import org.springframework.grpc.server.exception.GrpcExceptionHandler;
import org.springframework.grpc.server.exception.GrpcExceptionHandlerInterceptor;
import org.springframework.grpc.server.service.GrpcServiceConfigurer;

/** Caches the gRPC services and channels of an application that has the Spring starter. */
@AutoConfiguration(
    beforeName = {
      "org.springframework.boot.grpc.client.autoconfigure.GrpcClientAutoConfiguration",
      "org.springframework.boot.grpc.server.autoconfigure.GrpcServerAutoConfiguration"
    })
@Conditional(PulseEnabledCondition.class)
public final class PulseGrpcAutoConfiguration {
  @Bean
  FrameworkAdapter pulseGrpcAdapter(@Qualifier("pulseInstance") EmbeddedInstance instance) {
    return new FrameworkAdapter(instance);
  }

  /** The starter closes the instance. */
  @Bean(destroyMethod = "")
  PulseGrpc pulseGrpc(FrameworkAdapter adapter) {
    return adapter.getPulse();
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(GrpcServerProperties.class)
  static class ServerConfiguration {
    @Bean
    @ConditionalOnMissingBean(GrpcServiceConfigurer.class)
    CachingServiceConfigurer pulseGrpcServiceConfigurer(
        ApplicationContext context, FrameworkAdapter adapter) {
      return new CachingServiceConfigurer(context, adapter);
    }

    @Bean
    @GlobalServerInterceptor
    @ConditionalOnMissingBean
    GrpcExceptionHandlerInterceptor pulseGrpcExceptionInterceptor(
        List<GrpcExceptionHandler> handlers) {
      return new GrpcExceptionHandlerInterceptor(new ExceptionHandlers(List.copyOf(handlers)));
    }

    @Bean
    LinkLifecycle pulseGrpcLinkLifecycle(
        @Qualifier("pulseInstance") EmbeddedInstance instance, Environment environment) {
      return new LinkLifecycle(instance, environment);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(GrpcClientProperties.class)
  @ConditionalOnMissingBean(ClientInterceptorsConfigurer.class)
  static class ClientConfiguration {
    @Bean
    ClientInterceptorsConfigurer pulseGrpcInterceptorsConfigurer(ApplicationContext context) {
      return new CachingChannelFactory.InterceptorsConfigurer(context);
    }

    @Bean
    static CachingChannelFactory.PostProcessor pulseGrpcChannelFactoryPostProcessor(
        ApplicationContext context) {
      return new CachingChannelFactory.PostProcessor(context);
    }
  }
}
