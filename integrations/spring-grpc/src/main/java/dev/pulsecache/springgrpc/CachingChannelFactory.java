package dev.pulsecache.springgrpc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.grpc.FrameworkAdapter;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingChannelBuilder2;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.grpc.client.autoconfigure.GrpcChannelFactoryCustomizer;
import org.springframework.boot.grpc.client.autoconfigure.GrpcClientDefaultServiceConfigCustomizer;
import org.springframework.boot.grpc.client.autoconfigure.GrpcClientProperties;
import org.springframework.context.ApplicationContext;
import org.springframework.grpc.client.ChannelBuilderOptions;
import org.springframework.grpc.client.ChannelCredentialsProvider;
import org.springframework.grpc.client.ClientInterceptorsConfigurer;
import org.springframework.grpc.client.GrpcChannelBuilderCustomizer;
import org.springframework.grpc.client.GrpcChannelFactory;
import org.springframework.grpc.client.interceptor.DefaultDeadlineSetupClientInterceptor;

/**
 * Caches each channel whose name is a service of the cluster. Spring Boot builds the plain channel,
 * but its interceptors move in front of the cache, so that the key has the metadata that they add.
 */
record CachingChannelFactory(ApplicationContext context, GrpcChannelFactory delegate)
    implements GrpcChannelFactory {
  private static final Logger logger = LoggerFactory.getLogger(CachingChannelFactory.class);

  /** Collects the interceptors of the plain channel that this thread is building. */
  private static final ScopedValue<List<ClientInterceptor>> INTERCEPTORS =
      ScopedValue.newInstance();

  @Override
  public boolean supports(String target) {
    return delegate.supports(target);
  }

  @Override
  public boolean supports(ClientInterceptor interceptor) {
    return delegate.supports(interceptor);
  }

  @Override
  public ManagedChannel createChannel(String name, ChannelBuilderOptions options) {
    FrameworkAdapter adapter = context.getBean(FrameworkAdapter.class);
    var credentials = context.getBean(ChannelCredentialsProvider.class).getChannelCredentials(name);
    if (!adapter.supportsChannel(name, credentials) || !checkUncustomized(name, options)) {
      return delegate.createChannel(name, options);
    }
    List<ClientInterceptor> interceptors = new ArrayList<>();
    ManagedChannel plainChannel =
        ScopedValue.where(INTERCEPTORS, interceptors)
            .call(() -> delegate.createChannel(name, options));
    GrpcClientProperties.Channel settings = getSettings(name);
    Duration deadline = settings.getDefault().getDeadline();
    if (deadline != null && deadline.toMillis() > 0) {
      interceptors.add(new DefaultDeadlineSetupClientInterceptor(deadline));
    }
    Map<String, Object> serviceConfig = new HashMap<>();
    if (settings.getServiceConfig() != null) {
      settings.getServiceConfig().applyTo(serviceConfig);
    }
    return adapter.cacheChannel(
        name,
        plainChannel,
        interceptors,
        BootDefaults.createLimits(
            settings.getInbound().getMessage().getMaxSize(),
            settings.getInbound().getMetadata().getMaxSize()),
        settings.getUserAgent(),
        serviceConfig);
  }

  private boolean checkUncustomized(String name, ChannelBuilderOptions options) {
    if (!options.customizer().equals(ChannelBuilderOptions.defaults().customizer())) {
      logger.warn("The channel {} is not cached, because its options have a customizer.", name);
      return false;
    }
    return BootDefaults.checkBeans(
        context,
        "The channel " + name,
        List.of(
            GrpcChannelFactory.class,
            GrpcChannelFactoryCustomizer.class,
            GrpcChannelBuilderCustomizer.class,
            GrpcClientDefaultServiceConfigCustomizer.class));
  }

  private GrpcClientProperties.Channel getSettings(String name) {
    Map<String, GrpcClientProperties.Channel> channels =
        context.getBean(GrpcClientProperties.class).getChannel();
    return channels.getOrDefault(
        name, channels.getOrDefault("default", new GrpcClientProperties.Channel()));
  }

  record PostProcessor(ApplicationContext context) implements BeanPostProcessor {
    @Override
    public Object postProcessAfterInitialization(Object bean, String name) {
      return bean instanceof GrpcChannelFactory factory && BootDefaults.isNettyFactory(factory)
          ? new CachingChannelFactory(context, factory)
          : bean;
    }
  }

  /** Selects and orders the interceptors as Spring does. */
  static final class InterceptorsConfigurer extends ClientInterceptorsConfigurer {
    InterceptorsConfigurer(ApplicationContext context) {
      super(context);
    }

    @Override
    protected void configureInterceptors(
        ManagedChannelBuilder<?> builder,
        List<ClientInterceptor> interceptors,
        boolean mergesWithGlobalInterceptors,
        GrpcChannelFactory factory) {
      super.configureInterceptors(
          INTERCEPTORS.isBound() ? new InterceptorCollector(builder) : builder,
          interceptors,
          mergesWithGlobalInterceptors,
          factory);
    }
  }

  private static final class InterceptorCollector
      extends ForwardingChannelBuilder2<InterceptorCollector> {
    private final ManagedChannelBuilder<?> builder;

    InterceptorCollector(ManagedChannelBuilder<?> builder) {
      this.builder = builder;
    }

    @Override
    protected ManagedChannelBuilder<?> delegate() {
      return builder;
    }

    @CanIgnoreReturnValue
    @Override
    public InterceptorCollector intercept(List<ClientInterceptor> interceptors) {
      INTERCEPTORS.get().addAll(interceptors);
      return this;
    }

    @Override
    public InterceptorCollector intercept(ClientInterceptor... interceptors) {
      return intercept(List.of(interceptors));
    }
  }
}
