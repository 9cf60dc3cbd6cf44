package dev.pulsecache.launcher;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.store.StoreNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Both ends of the request to {@linkplain StoreNode#createShard create a shard}. */
public final class InitRoute {
  private static final String PATH = "/store/init";
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  private InitRoute() {}

  static void addRoute(AdminServer server, StoreNode node) {
    // The command that created the shard may have lost the response, and retry.
    var creatorId = new AtomicReference<>("");
    server.addAction(
        PATH,
        request -> {
          String commandId = request.parameters().getOrDefault("command", List.of("")).getFirst();
          try {
            if (node.createShard()
                .orTimeout(ATTEMPT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .get()) {
              creatorId.set(commandId);
              return true;
            }
            return !commandId.isEmpty() && commandId.equals(creatorId.get());
          } catch (ExecutionException e) {
            throw new ProblemException(503, "the replica does not reach all of its peers");
          }
        });
  }

  /** Waits for the replicas of {@code shard} to start. Returns false if it exists already. */
  public static boolean createShard(AdminClient client, ShardConfig shard)
      throws IOException, InterruptedException {
    ReplicaConfig replica = shard.replicas().getFirst();
    String target = PATH + "?command=" + UUID.randomUUID();
    long startNs = System.nanoTime();
    while (true) {
      try {
        return client.postJson(replica.adminAddress(), target, Map.of(), Boolean.class).get();
      } catch (ExecutionException e) {
        if (System.nanoTime() - startNs > START_TIMEOUT.toNanos()) {
          throw new IOException(
              "all replicas of shard %d must be running, but the request to %s at %s failed: %s"
                  .formatted(shard.index(), replica.id(), replica.adminAddress(), e.getCause()),
              e);
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }
}
