package dev.pulsecache.grpc;

import dev.pulsecache.bridge.EmbeddedInstance;
import io.grpc.ChannelCredentials;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.ServerServiceDefinition;
import java.util.List;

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

  /** Returns a channel that runs {@code interceptors}, the last one first, and then the cache. */
  public ManagedChannel cacheChannel(
      String service,
      ManagedChannel plainChannel,
      List<ClientInterceptor> interceptors,
      SizeLimits limits) {
    var router = new CallRouter(pulse, service, service, plainChannel, limits);
    return new CachingChannel(ClientInterceptors.intercept(router, interceptors), router);
  }
}
