package dev.pulsecache.cli;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.launcher.ProcessOptions;
import dev.pulsecache.launcher.PulseProcess;
import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The training run for the JVM's ahead-of-time cache; see {@code bin/create-aot-cache}. It runs a
 * small cluster in one JVM, to load the classes of every kind of process. The script's timeout ends
 * a run whose requests never succeed.
 */
public final class AotTraining implements Application {
  private record Query(long id) {}

  private record Item(long id, String name, double weight, List<String> tags) {}

  private static final Table<Item> ITEMS = Table.of("items", Item.class);
  private static final ReadEndpoint<Query, Item> GET_ITEM =
      ReadEndpoint.of("items.get_item", Query.class, Item.class);
  private static final int ROUND_COUNT = 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  @Override
  public void register(Registry registry) {
    registry.addRead(
        GET_ITEM, (context, query) -> context.getStore().get(ITEMS.getKey(query.id)).orElseThrow());
    registry.addRead(
        ReadEndpoint.of("gateway.get_item", Query.class, Item.class),
        (context, query) -> context.call(GET_ITEM, query));
    registry.addWrite(
        WriteEndpoint.of("gateway.set_item", Item.class, Item.class),
        (context, item) -> {
          context.getStore().put(ITEMS.getKey(item.id), item);
          return item;
        });
  }

  /** Takes an empty directory for the store's data. */
  static void main(String[] arguments) throws IOException, InterruptedException {
    ClusterFile file =
        ClusterFile.parse(
            """
            application: {class: %s}
            services: {gateway: {entry: true, instances: 1}, items: {instances: 1}}
            store: {shards: 1}
            """
                .formatted(AotTraining.class.getName()));
    ClusterConfig config = LocalCluster.resolveCounts(Path.of(arguments[0]), file).getConfig();
    for (ProcessConfig process : config.getProcesses()) {
      PulseProcess.start(config, process, ProcessOptions.DEFAULT);
    }
    Address gateway = config.getHttpAddresses().getFirst();
    try (var client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        sendUntilAccepted(
            client, "POST", gateway + "/gateway/set_item?id=1&name=a&tags=b&weight=" + round);
        sendUntilAccepted(client, "GET", gateway + "/gateway/get_item?id=1");
        sendUntilAccepted(client, "GET", gateway + "/gateway/get_item?id=1");
      }
      for (ProcessConfig process : config.getProcesses()) {
        sendUntilAccepted(client, "GET", process.adminAddress() + "/metrics");
      }
    }
    System.exit(0);
  }

  private static void sendUntilAccepted(HttpClient client, String method, String target)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + target))
            .version(HttpClient.Version.HTTP_1_1)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    while (client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() != 200) {
      Thread.sleep(RETRY_DELAY);
    }
  }
}
