package dev.pulsecache.launcher;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.store.BackupSource;
import dev.pulsecache.store.StoreNode;
import dev.pulsecache.store.client.KeyValue;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Both ends of a {@link BackupSource} on a replica's admin address. */
public final class BackupRoutes {
  private static final String PATH = "/store/backup";
  private static final byte[] NO_BYTES = new byte[0];

  enum Action {
    /** Also loads the route's classes, which would otherwise lengthen the pause of the writes. */
    CHECK_LEADER,
    OPEN_VIEW,
    RESUME_WRITES,
    READ_ROWS
  }

  @SuppressWarnings("ArrayRecordComponent") // Only encoded.
  record Request(Action action, long viewId, byte[] afterKey) {}

  @SuppressWarnings("ArrayRecordComponent") // Only encoded.
  record Response(long viewId, byte[] rows) {}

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

  private static Response handleRequest(StoreNode node, Request request) {
    BackupSource source = node.getBackupSource();
    return switch (request.action) {
      case CHECK_LEADER -> {
        if (!node.isLeader()) {
          throw new ProblemException(409, "the replica does not lead");
        }
        yield new Response(0, NO_BYTES);
      }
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

  /** Returns the first replica of {@code shard} to report that it leads. */
  public static BackupSource findLeader(AdminClient client, ShardConfig shard) throws IOException {
    var leader = new CompletableFuture<BackupSource>();
    var checks =
        shard.replicas().stream()
            .map(replica -> new RemoteSource(client, replica.adminAddress()))
            .map(
                source ->
                    source
                        .sendRequest(Action.CHECK_LEADER, 0, NO_BYTES)
                        .thenRun(() -> leader.complete(source)))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.anyOf(leader, CompletableFuture.allOf(checks).exceptionally(_ -> null))
        .join();
    if (!leader.isDone()) {
      throw new IOException(
          "no leader answers among " + shard.replicas().stream().map(ReplicaConfig::id).toList());
    }
    return leader.join();
  }

  private record RemoteSource(AdminClient client, Address address) implements BackupSource {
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
      return client
          .postJson(address, PATH, new Request(action, viewId, afterKey), Response.class)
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
