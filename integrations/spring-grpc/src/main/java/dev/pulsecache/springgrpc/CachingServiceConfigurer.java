package dev.pulsecache.springgrpc;

import dev.pulsecache.grpc.FrameworkAdapter;
import io.grpc.ServerServiceDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.boot.grpc.server.autoconfigure.GrpcServerFactoryCustomizer;
import org.springframework.boot.grpc.server.autoconfigure.GrpcServerProperties;
import org.springframework.context.ApplicationContext;
import org.springframework.grpc.server.GrpcServerFactory;
import org.springframework.grpc.server.ServerBuilderCustomizer;
import org.springframework.grpc.server.service.DefaultGrpcServiceConfigurer;
import org.springframework.grpc.server.service.GrpcServiceSpec;

/** Puts the cache in front of each service and of the interceptors that Spring gives it. */
final class CachingServiceConfigurer extends DefaultGrpcServiceConfigurer
    implements SmartInitializingSingleton {
  private final ApplicationContext context;
  private final FrameworkAdapter adapter;
  private boolean hasCachedService;

  CachingServiceConfigurer(ApplicationContext context, FrameworkAdapter adapter) {
    super(context);
    this.context = context;
    this.adapter = adapter;
  }

  @Override
  public ServerServiceDefinition configure(
      GrpcServiceSpec spec, @Nullable GrpcServerFactory factory) {
    ServerServiceDefinition service = super.configure(spec, factory);
    GrpcServerProperties properties = context.getBean(GrpcServerProperties.class);
    if (factory == null
        || !BootDefaults.isNettyFactory(factory)
        || !adapter.checkServer(
            service.getServiceDescriptor().getName(), properties.getSsl().getClientAuth())
        || !BootDefaults.checkBeans(
            context,
            "The service " + service.getServiceDescriptor().getName(),
            List.of(
                GrpcServerFactory.class,
                ServerBuilderCustomizer.class,
                GrpcServerFactoryCustomizer.class))) {
      return service;
    }
    hasCachedService = true;
    GrpcServerProperties.Inbound inbound = properties.getInbound();
    return adapter.cacheService(
        service,
        BootDefaults.createLimits(
            inbound.getMessage().getMaxSize(), inbound.getMetadata().getMaxSize()));
  }

  @Override
  public void afterSingletonsInstantiated() {
    if (hasCachedService) {
      adapter.checkListedMethods();
    }
  }
}
