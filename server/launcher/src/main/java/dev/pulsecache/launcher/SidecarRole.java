package dev.pulsecache.launcher;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.sidecar.Sidecar;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;

/** A service instance whose handlers run in a separate HTTP application. */
record SidecarRole(Sidecar sidecar) implements ProcessRole {
  @Override
  public void addAdminRoutes(AdminServer server) {
    CacheRoutes.addRoutes(server, sidecar.getNode());
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    sidecar.bindTo(registry);
  }

  @Override
  public boolean isReady() {
    return sidecar.isReady();
  }

  @Override
  public void updateConfig(ClusterConfig config) {
    sidecar.getNode().updateConfig(config);
  }

  @Override
  public CompletableFuture<?> drain() {
    CompletableFuture<?> inboundDrain =
        sidecar.isEntry()
            ? DrainDelays.awaitDeregistration(sidecar.getNode()).thenCompose(_ -> sidecar.drain())
            : sidecar.drain();
    return DrainDelays.awaitApplication(sidecar, inboundDrain);
  }

  @Override
  public void close() {
    sidecar.close();
  }
}
