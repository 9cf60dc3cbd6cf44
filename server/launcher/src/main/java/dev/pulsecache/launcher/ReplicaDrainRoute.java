package dev.pulsecache.launcher;

import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.DrainRoutes;
import dev.pulsecache.runtime.Cordon.Stage;
import dev.pulsecache.store.StoreNode;

/** A drained replica keeps voting and stays ready. It is empty once it no longer leads. */
final class ReplicaDrainRoute {
  private final StoreNode node;
  private volatile boolean isDrained;

  private ReplicaDrainRoute(StoreNode node) {
    this.node = node;
  }

  static void addRoute(AdminServer server, StoreNode node) {
    var route = new ReplicaDrainRoute(node);
    DrainRoutes.addRoutes(server, route::createReport, route::setStage);
  }

  private DrainRoutes.Report createReport() {
    Stage drainedStage = node.isLeader() ? Stage.MIGRATING : Stage.EMPTY;
    return new DrainRoutes.Report(isDrained ? drainedStage : Stage.SERVING, 0);
  }

  private synchronized void setStage(Stage stage) {
    isDrained = stage != Stage.SERVING;
    node.setLeadershipDeclined(isDrained);
  }
}
