package dev.pulsecache.grpc;

import dev.pulsecache.bridge.EmbeddedInstance;
import io.grpc.ChannelCredentials;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.ServerServiceDefinition;
import io.grpc.TlsServerCredentials.ClientAuth;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds the cache to the services and channels that a framework builds. A cacheable call skips the
 * interceptors of the framework's own builders, so the framework's integration must ensure that
 * there are none. Applications use the builders of {@link PulseGrpc} instead.
 */
public final class FrameworkAdapter {
  private final PulseGrpc pulse;
  private final ServiceCache services;

  /** The caller listens for the links of {@code instance}, drains it and closes it. */
  public FrameworkAdapter(EmbeddedInstance instance) {
    this.pulse = new PulseGrpc(instance);
    this.services = new ServiceCache(pulse);
  }

  public PulseGrpc getPulse() {
    return pulse;
  }

  /**
   * Returns whether a server with {@code clientAuth} may cache {@code service}, or logs why not.
   */
  public boolean checkServer(String service, ClientAuth clientAuth) {
    var options = new BuilderOptions(Set.of());
    pulse.checkClientAuthentication(clientAuth, options);
    return options.checkSupported("The service " + service);
  }

  /** Serves the cacheable methods of {@code service}, which includes all of its interceptors. */
  public ServerServiceDefinition cacheService(ServerServiceDefinition service, SizeLimits limits) {
    return services.addService(service, List.of(), limits);
  }

  /** Throws if the cluster file lists a method that {@link #cacheService} has not seen. */
  public void checkListedMethods() {
    services.checkListedMethods();
  }

  /** Returns whether {@code service} is in the cluster, and {@code credentials} add no metadata. */
  public boolean supportsChannel(String service, ChannelCredentials credentials) {
    return pulse.node.getConfig().services().containsKey(service)
        && PulseGrpc.isTransportOnly(credentials);
  }

  /**
   * Returns a channel that runs {@code interceptors}, the last one first, and then the cache. The
   * other parameters are the options with which {@code plainChannel} was built.
   */
  public ManagedChannel cacheChannel(
      String service,
      ManagedChannel plainChannel,
      List<ClientInterceptor> interceptors,
      SizeLimits limits,
      @Nullable String userAgent,
      Map<String, ?> serviceConfig) {
    var options = new BuilderOptions(Set.of());
    options.recordServiceConfig(serviceConfig);
    ChannelSettings settings =
        options.checkSupported("The channel " + service)
            ? ChannelSettings.create(limits, userAgent, /* executor= */ null)
            : null;
    var router = new CallRouter(pulse, service, plainChannel, settings);
    return new CachingChannel(ClientInterceptors.intercept(router, interceptors), router);
  }
}
