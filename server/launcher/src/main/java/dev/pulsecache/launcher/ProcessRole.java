package dev.pulsecache.launcher;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.http.AdminServer;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.concurrent.CompletableFuture;

/** The part of a process that differs between a service instance and a store replica. */
interface ProcessRole extends MeterBinder, AutoCloseable {
  void addAdminRoutes(AdminServer server);

  boolean isReady();

  default boolean isLeader() {
    return false;
  }

  void updateConfig(ClusterConfig config);

  /** Completes when the process can stop without failing a request or delaying a write. */
  CompletableFuture<?> drain();

  @Override
  void close();
}
