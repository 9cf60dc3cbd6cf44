package dev.pulsecache.launcher;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.store.StoreNode;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;

/** A store replica. */
record ReplicaRole(StoreNode node) implements ProcessRole {
  @Override
  public void bindTo(MeterRegistry registry) {
    node.bindTo(registry);
  }

  @Override
  public void addAdminRoutes(AdminServer server) {
    server.addQuery(CacheRoutes.AWAITED_HOLDERS_PATH, _ -> node.listAwaitedHolders().join());
  }

  @Override
  public boolean isReady() {
    return node.isReady();
  }

  @Override
  public boolean isLeader() {
    return node.isLeader();
  }

  @Override
  public void checkNotFailed() {
    if (node.getTermination().isDone()) {
      node.getTermination().join();
    }
  }

  @Override
  public void updateConfig(ClusterConfig config) {
    node.updateConfig(config);
  }

  @Override
  public CompletableFuture<?> drain() {
    return node.drain();
  }

  @Override
  public void close() {
    node.close();
  }
}
