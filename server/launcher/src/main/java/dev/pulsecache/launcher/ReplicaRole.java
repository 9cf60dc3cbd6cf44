package dev.pulsecache.launcher;

import dev.pulsecache.api.Key;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.http.CacheRoutes.HotKeyReport;
import dev.pulsecache.store.StoreNode;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A store replica. */
record ReplicaRole(StoreNode node) implements ProcessRole {
  @Override
  public void bindTo(MeterRegistry registry) {
    node.bindTo(registry);
  }

  @Override
  public void addAdminRoutes(AdminServer server) {
    BackupRoutes.addRoutes(server, node);
    InitRoute.addRoute(server, node);
    AcceptLossRoute.addRoute(server, node);
    UsageRoute.addRoute(server, node);
    ReplicaDrainRoute.addRoute(server, node);
    server.addQuery(CacheRoutes.AWAITED_HOLDERS_PATH, _ -> node.listAwaitedHolders().join());
    server.addQuery(CacheRoutes.HOT_KEYS_PATH, _ -> listHotKeys());
  }

  private List<HotKeyReport> listHotKeys() {
    return node.listHotKeys(CacheRoutes.MAX_HOT_KEY_COUNT).join().stream()
        .map(
            hotKey ->
                new HotKeyReport(
                    Key.formatEncoded(hotKey.key()), hotKey.writeRate(), hotKey.fanOut()))
        .toList();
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
