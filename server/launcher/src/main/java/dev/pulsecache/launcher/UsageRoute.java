package dev.pulsecache.launcher;

import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.store.StoreNode;
import dev.pulsecache.store.state.ShardUsage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Both ends of the query for a replica's {@link ShardUsage}. */
public final class UsageRoute {
  private static final String PATH = "/store/usage";

  private UsageRoute() {}

  static void addRoute(AdminServer server, StoreNode node) {
    server.addQuery(PATH, _ -> node.getUsage());
  }

  /** Returns, for each shard, the most rows and the lowest limit among the replicas that answer. */
  public static List<ShardUsage> fetchUsages(AdminClient client, List<ShardConfig> shards)
      throws IOException {
    List<ShardUsage> usages = new ArrayList<>();
    for (ShardConfig shard : shards) {
      usages.add(
          shard.replicas().stream()
              .flatMap(
                  replica ->
                      client
                          .getJson(replica.adminAddress(), PATH, ShardUsage.class)
                          .handle((usage, _) -> Stream.ofNullable(usage))
                          .join())
              .reduce(
                  (left, right) ->
                      new ShardUsage(
                          Math.max(left.rowBytes(), right.rowBytes()),
                          Math.min(left.maxRowBytes(), right.maxRowBytes())))
              .orElseThrow(
                  () ->
                      new IOException("no replica of shard %d answers".formatted(shard.index()))));
    }
    return usages;
  }
}
