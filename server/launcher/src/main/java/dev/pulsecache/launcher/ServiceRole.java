package dev.pulsecache.launcher;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.http.HttpGateway;
import dev.pulsecache.http.OutcomeFetcher;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.client.BuildIds;
import dev.pulsecache.store.client.StoreClient;
import dev.pulsecache.transport.IoLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A service node and, for an entry service, its HTTP gateway. */
record ServiceRole(ServiceNode node, @Nullable HttpGateway gateway) implements ProcessRole {
  static ServiceRole start(
      IoLoop loop,
      ClusterConfig config,
      InstanceConfig instance,
      ApplicationRegistry application,
      NodeOptions options,
      UnaryOperator<OutcomeFetcher> fetcherDecorator)
      throws IOException {
    if (application.getBindings(instance.service()).isEmpty()) {
      throw new InvalidInputException(
          ("services.%s: application.class registers no endpoint named %<s.*. If it is a Spring"
                  + " Boot or gRPC application, start it yourself, list its instances on another"
                  + " host than the replicas, and start those with pulse up --host HOST.")
              .formatted(instance.service()));
    }
    String buildId =
        BuildIds.computeBuildId(
            Thread.currentThread().getContextClassLoader() instanceof ApplicationClassLoader loader
                ? List.of(loader.getURLs())
                : List.of(),
            application.getBindings(instance.service()).stream()
                .map(binding -> binding.endpoint().getName())
                .toList());
    ServiceNode node = ServiceNode.start(loop, config, instance, application, options);
    StoreClient store = StoreClient.fromNode(node);
    store.setBuild(store.createBuild(instance.service(), buildId));
    Address http = instance.httpAddress();
    try {
      return new ServiceRole(
          node,
          http == null
              ? null
              : new HttpGateway(
                  loop,
                  options.channelFactory(),
                  http.toSocketAddress(),
                  node,
                  application.getAuthenticator(),
                  fetcherDecorator));
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    node.bindTo(registry);
  }

  @Override
  public void addAdminRoutes(AdminServer server) {
    CacheRoutes.addRoutes(server, node);
  }

  @Override
  public boolean isReady() {
    return node.isReady();
  }

  @Override
  public void updateConfig(ClusterConfig config) {
    node.updateConfig(config);
  }

  @Override
  public CompletableFuture<?> drain() {
    if (gateway == null) {
      return node.drain();
    }
    return node.drainAfter(DrainDelays.awaitDeregistration(node).thenCompose(_ -> gateway.drain()));
  }

  @Override
  public void close() {
    if (gateway != null) {
      gateway.close();
    }
    node.close();
  }
}
