package dev.pulsecache.bench.cluster;

import dev.pulsecache.bench.process.BenchRoutes;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.launcher.ProcessReport;
import dev.pulsecache.launcher.local.ConcurrentTasks;
import dev.pulsecache.store.client.KeyValue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Queries a benchmark cluster over the network. Thread-safe. */
public final class ClusterInspector implements AutoCloseable {
  private static final Duration ACTION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(30);
  private static final int ROUND_TRIP_SAMPLE_COUNT = 101;

  private final Supplier<ClusterConfig> configSource;
  private final AdminClient adminClient;

  public ClusterInspector(Supplier<ClusterConfig> configSource) {
    this.configSource = configSource;
    adminClient = new AdminClient(configSource.get(), ACTION_TIMEOUT);
  }

  /** Invokes an admin action and waits for its response. */
  public <T> T postAction(ProcessConfig process, String target, Object body, Class<T> responseType)
      throws IOException, InterruptedException {
    try {
      return adminClient.postJson(process.adminAddress(), target, body, responseType).get();
    } catch (ExecutionException e) {
      throw new IOException(
          "POST " + target + " on " + process.id() + " failed: " + e.getCause(), e);
    }
  }

  /** Waits until a replica of the shard reports that it leads. */
  public ReplicaConfig findLeader(int shardIndex) throws IOException, InterruptedException {
    var leader = new CompletableFuture<ReplicaConfig>();
    for (long startNs = System.nanoTime();
        System.nanoTime() - startNs < LEADER_TIMEOUT.toNanos(); ) {
      for (ReplicaConfig replica : configSource.get().store().shards().get(shardIndex).replicas()) {
        var _ =
            adminClient
                .getJson(replica.adminAddress(), ProcessReport.PATH, ProcessReport.class)
                .thenApply(report -> report.ready() && report.leader() && leader.complete(replica));
      }
      try {
        return leader.get(500, TimeUnit.MILLISECONDS);
      } catch (TimeoutException | ExecutionException _) {
        // An election is in progress.
      }
    }
    throw new IOException(
        "shard " + shardIndex + " had no leader for " + LEADER_TIMEOUT.toSeconds() + " s");
  }

  /**
   * With zones, waits until each shard's first listed replica leads, because a leader hands over to
   * it only while the shard has no traffic. Logs each shard that still has another leader.
   *
   * @param startNs the {@link System#nanoTime} at which the cluster was ready
   */
  public void waitForPreferredLeaders(long startNs, Consumer<String> progressLog)
      throws IOException, InterruptedException {
    ClusterConfig config = configSource.get();
    if (config.zones().getCount() < 2) {
      return;
    }
    for (ShardConfig shard : config.store().shards()) {
      ReplicaConfig preferred = shard.replicas().getFirst();
      while (!Objects.equals(findLeader(shard.index()).zone(), preferred.zone())) {
        if (System.nanoTime() - startNs > HANDOVER_TIMEOUT.toNanos()) {
          progressLog.accept(
              "warning: shard "
                  + shard.index()
                  + " has no leader in its preferred zone "
                  + preferred.zone());
          break;
        }
        Thread.sleep(250);
      }
    }
  }

  /**
   * Passes every row that the shards' leaders store to {@code consumer}, from one thread per shard.
   */
  public void readRows(Consumer<KeyValue> consumer) throws IOException, InterruptedException {
    ConcurrentTasks.runAll(
        configSource.get().store().shards(),
        (ShardConfig shard) -> {
          ReplicaConfig leader = findLeader(shard.index());
          byte[] lastKey = {};
          while (true) {
            KeyValue[] page = postAction(leader, BenchRoutes.ROWS, lastKey, KeyValue[].class);
            if (page.length == 0) {
              return shard;
            }
            Arrays.stream(page).forEach(consumer);
            lastKey = page[page.length - 1].key();
          }
        });
  }

  /** Returns the median duration of a TCP handshake with the processes' admin addresses. */
  public double measureRoundTripMs() throws IOException {
    List<ProcessConfig> processes = configSource.get().getProcesses();
    var durationsNs = new long[ROUND_TRIP_SAMPLE_COUNT];
    for (int index = 0; index < durationsNs.length; index++) {
      Address address = processes.get(index % processes.size()).adminAddress();
      var resolved = new InetSocketAddress(address.host(), address.port());
      try (var socket = new Socket(Proxy.NO_PROXY)) {
        long startNs = System.nanoTime();
        socket.connect(resolved, (int) ACTION_TIMEOUT.toMillis());
        durationsNs[index] = System.nanoTime() - startNs;
      }
    }
    Arrays.sort(durationsNs);
    return durationsNs[durationsNs.length / 2] / 1e6;
  }

  @Override
  public void close() {
    adminClient.close();
  }
}
