package dev.pulsecache.launcher;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.store.StoreNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/** Both ends of the requests to {@linkplain StoreNode#acceptLoss run on untrusted disks}. */
public final class AcceptLossRoute {
  private static final String PATH = "/store/accept-loss";
  private static final String TRUST_PATH = "/store/trust-disk";
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_ATTEMPT_COUNT = 80;

  private AcceptLossRoute() {}

  static void addRoute(AdminServer server, StoreNode node) {
    server.addAction(PATH, _ -> node.acceptLoss().join());
    server.addAction(TRUST_PATH, _ -> node.trustDisk().join());
  }

  /** Calls {@link StoreNode#trustDisk}. */
  public static boolean trustDisk(AdminClient client, ReplicaConfig replica)
      throws IOException, InterruptedException {
    try {
      return client.postJson(replica.adminAddress(), TRUST_PATH, Map.of(), Boolean.class).get();
    } catch (ExecutionException e) {
      throw new IOException(
          "the request to %s at %s failed: %s"
              .formatted(replica.id(), replica.adminAddress(), e.getCause()),
          e);
    }
  }

  /**
   * Returns false if no replica of {@code shard} was waiting for this decision. The replicas act
   * only once all have been told. None is told unless all answer, because a paused one would run
   * the request when it resumes.
   */
  public static boolean acceptLoss(AdminClient client, ShardConfig shard)
      throws IOException, InterruptedException {
    for (ReplicaConfig replica : shard.replicas()) {
      try {
        var _ = client.getText(replica.adminAddress(), "/healthz").get();
      } catch (ExecutionException e) {
        throw new IOException(
            "all replicas of shard %d must be running, but the request to %s at %s failed: %s"
                .formatted(shard.index(), replica.id(), replica.adminAddress(), e.getCause()),
            e);
      }
    }
    if (!tellReplicas(client, shard)) {
      return false;
    }
    // A replica that was still collecting its peers' statuses has ignored the first request.
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Thread.sleep(RETRY_INTERVAL);
      if (!tellReplicas(client, shard)) {
        return true;
      }
    }
    throw new IOException(
        "shard %d still waits, because its replicas do not all reach each other; it accepts the loss if they do within 10 s"
            .formatted(shard.index()));
  }

  private static boolean tellReplicas(AdminClient client, ShardConfig shard)
      throws IOException, InterruptedException {
    boolean wasWaiting = false;
    for (ReplicaConfig replica : shard.replicas()) {
      try {
        wasWaiting |= client.postJson(replica.adminAddress(), PATH, Map.of(), Boolean.class).get();
      } catch (ExecutionException e) {
        throw new IOException(
            "shard %d may have accepted the loss, or may do so within 10 s, but the request to %s at %s failed: %s"
                .formatted(shard.index(), replica.id(), replica.adminAddress(), e.getCause()),
            e);
      }
    }
    return wasWaiting;
  }
}
