package dev.pulsecache.launcher;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.store.StoreNode;
import dev.pulsecache.store.backup.BackupSource;
import dev.pulsecache.store.client.KeyValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Both ends of a {@link BackupSource} on a replica's admin address. */
public final class BackupRoutes {
  private static final String PATH = "/store/backup";
  private static final byte[] NO_BYTES = new byte[0];

  enum Action {
    /** Also loads the route's classes, which would otherwise lengthen the pause of the writes. */
    IDENTIFY,
    OPEN_VIEW,
    RESUME_WRITES,
    READ_ROWS
  }

  /** {@code supportedVersion} is the sender's latest cluster version. The first one omits it. */
  @SuppressWarnings("ArrayRecordComponent") // Only encoded.
  record Request(
      String target,
      long storeId,
      Action action,
      long viewId,
      byte[] afterKey,
      @Nullable Integer supportedVersion) {}

  @SuppressWarnings("ArrayRecordComponent") // Only encoded.
  record Response(long viewId, byte[] rows) {}

  record Identity(long storeId, boolean isLeader) {}

  private BackupRoutes() {}

  static void addRoutes(AdminServer server, StoreNode node) {
    server.addAction(
        PATH,
        request -> {
          try {
            return handleRequest(node, request.decodeBody(Request.class));
          } catch (CompletionException e) {
            throw e.getCause() instanceof IllegalStateException refusal
                ? new ProblemException(409, String.valueOf(refusal.getMessage()))
                : e;
          }
        });
  }

  private static Object handleRequest(StoreNode node, Request request) {
    if (!node.getDescription().equals(request.target)) {
      throw new ProblemException(
          409, "this is %s, not %s".formatted(node.getDescription(), request.target));
    }
    if (request.storeId != 0 && request.storeId != node.getStoreId()) {
      throw new ProblemException(409, "the replica is of another store");
    }
    int version = node.getClusterVersion().getNumber();
    if (version > requireNonNullElse(request.supportedVersion, ClusterVersion.V1.getNumber())) {
      throw new ProblemException(
          409,
          "the cluster version is %d; use the pulse command of the replicas' release"
              .formatted(version));
    }
    BackupSource source = node.getBackupSource();
    return switch (request.action) {
      case IDENTIFY -> new Identity(node.getStoreId(), node.isLeader());
      case OPEN_VIEW -> new Response(source.openView().join(), NO_BYTES);
      case RESUME_WRITES -> {
        source.resumeWrites(request.viewId).join();
        yield new Response(request.viewId, NO_BYTES);
      }
      case READ_ROWS ->
          new Response(
              request.viewId,
              KeyValue.encodeList(source.readRows(request.viewId, request.afterKey).join()));
    };
  }

  /**
   * Returns the leader of a shard. The leader of an equally named cluster may have taken one
   * address, so a majority of the listed replicas must report its store id.
   */
  public static BackupSource findLeader(AdminClient client, ClusterConfig config, int shardIndex)
      throws IOException {
    List<ReplicaConfig> replicas = config.store().shards().get(shardIndex).replicas();
    Map<RemoteSource, CompletableFuture<Identity>> checks = new LinkedHashMap<>();
    for (ReplicaConfig replica : replicas) {
      var source =
          new RemoteSource(
              client, replica.adminAddress(), StoreNode.describeReplica(config, replica), 0);
      checks.put(source, source.sendRequest(Action.IDENTIFY, 0, NO_BYTES, Identity.class));
    }
    while (true) {
      var pending =
          checks.values().stream()
              .filter(check -> !check.isDone())
              .toArray(CompletableFuture<?>[]::new);
      Map<RemoteSource, Identity> identities = new HashMap<>();
      List<String> failures = new ArrayList<>();
      checks.forEach(
          (source, check) -> {
            switch (check.state()) {
              case SUCCESS -> identities.put(source, check.resultNow());
              case FAILED -> failures.add("; " + check.exceptionNow().getMessage());
              default -> {}
            }
          });
      for (var entry : identities.entrySet()) {
        long storeId = entry.getValue().storeId();
        if (entry.getValue().isLeader()
            && 2
                    * identities.values().stream()
                        .filter(identity -> identity.storeId() == storeId)
                        .count()
                > replicas.size()) {
          return new RemoteSource(
              client, entry.getKey().address(), entry.getKey().target(), storeId);
        }
      }
      if (pending.length == 0) {
        throw new IOException(
            "no leader answers among "
                + replicas.stream().map(ReplicaConfig::id).toList()
                + String.join("", failures));
      }
      CompletableFuture.anyOf(pending).exceptionally(_ -> null).join();
    }
  }

  private record RemoteSource(AdminClient client, Address address, String target, long storeId)
      implements BackupSource {
    @Override
    public CompletableFuture<Long> openView() {
      return sendRequest(Action.OPEN_VIEW, 0, NO_BYTES).thenApply(Response::viewId);
    }

    @Override
    public CompletableFuture<Boolean> resumeWrites(long viewId) {
      return sendRequest(Action.RESUME_WRITES, viewId, NO_BYTES).thenApply(_ -> true);
    }

    @Override
    public CompletableFuture<List<KeyValue>> readRows(long viewId, byte[] afterKey) {
      return sendRequest(Action.READ_ROWS, viewId, afterKey)
          .thenApply(response -> KeyValue.decodeList(response.rows));
    }

    CompletableFuture<Response> sendRequest(Action action, long viewId, byte[] afterKey) {
      return sendRequest(action, viewId, afterKey, Response.class);
    }

    <T> CompletableFuture<T> sendRequest(
        Action action, long viewId, byte[] afterKey, Class<T> responseClass) {
      return client
          .postJson(
              address,
              PATH,
              new Request(
                  target, storeId, action, viewId, afterKey, ClusterVersion.LATEST.getNumber()),
              responseClass)
          .exceptionallyCompose(
              failure ->
                  CompletableFuture.failedFuture(
                      new IOException(
                          "the request to the replica at %s failed: %s"
                              .formatted(address, requireNonNullElse(failure.getCause(), failure)),
                          failure)));
    }
  }
}
