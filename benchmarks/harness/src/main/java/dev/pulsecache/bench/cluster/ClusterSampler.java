package dev.pulsecache.bench.cluster;

import dev.pulsecache.bench.database.WorkloadDatabase;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.process.BenchRoutes;
import dev.pulsecache.bench.process.Metric;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.http.AdminClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Samples the running processes of this machine at each whole second of the run. CPU time and
 * pauses are read from outside, so they cover processes that are starting or do not answer.
 */
public final class ClusterSampler implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ClusterSampler.class);
  private static final Duration TIMEOUT = Duration.ofMillis(750);

  /** Sampling all processes at once would saturate the cores for long enough to raise the p99. */
  private static final double SPACING_S = 0.002;

  private static final double MAX_ROUND_S = 0.2;

  /** Receives each round of samples on the sampler's thread. */
  public interface Listener {
    void handleSamples(int timeS, List<Sample> samples);
  }

  private final BenchCluster servers;
  private final RunClock clock;
  private final Listener listener;
  private final AdminClient adminClient;
  private final Thread thread;

  public ClusterSampler(BenchCluster servers, RunClock clock, Listener listener) {
    this.servers = servers;
    this.clock = clock;
    this.listener = listener;
    adminClient = new AdminClient(servers.getConfig(), TIMEOUT);
    thread = Thread.ofPlatform().name("sampler").daemon().start(this::runSampling);
  }

  /** Returns after the listener's last call. */
  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runSampling() {
    try (adminClient) {
      for (int timeS = 0; !Thread.interrupted(); ) {
        clock.sleepUntil(timeS);
        timeS = Math.max(timeS, (int) clock.getTimeS());
        listener.handleSamples(timeS, collectSamples(timeS));
        timeS++;
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  /** A failed round has no samples, because the run waits for the listener's last round. */
  private List<Sample> collectSamples(int timeS) throws InterruptedException {
    try {
      List<CompletableFuture<Sample>> samples = new ArrayList<>();
      Map<ProcessConfig, Long> pids = servers.findPids();
      for (var entry : pids.entrySet()) {
        clock.sleepUntil(timeS + samples.size() * Math.min(SPACING_S, MAX_ROUND_S / pids.size()));
        samples.add(sampleProcess(entry.getKey(), entry.getValue()));
      }
      servers.findDatabase().ifPresent(database -> samples.addAll(sampleDatabase(database)));
      return samples.stream().map(CompletableFuture::join).toList();
    } catch (RuntimeException e) {
      logger.warn("Cannot sample the processes at second {}", timeS, e);
      return List.of();
    }
  }

  private List<CompletableFuture<Sample>> sampleDatabase(WorkloadDatabase database) {
    return database.readCpuTimes().stream()
        .map(
            time ->
                new Sample(
                    time.serverId(),
                    time.pid(),
                    clock.getTimeNs(),
                    Map.of(Metric.CPU_TIME_NS, time.cpuTimeNs())))
        .map(CompletableFuture::completedFuture)
        .toList();
  }

  private CompletableFuture<Sample> sampleProcess(ProcessConfig process, long pid) {
    Map<Metric, Long> values = new EnumMap<>(Metric.class);
    ProcessHandle.of(pid)
        .flatMap(handle -> handle.info().totalCpuDuration())
        .ifPresent(time -> values.put(Metric.CPU_TIME_NS, time.toNanos()));
    var sample = new Sample(process.id(), pid, clock.getTimeNs(), values);
    servers
        .getCollectorLog()
        .readMaxPauseNs(pid)
        .ifPresent(pauseNs -> values.put(Metric.COLLECTOR_PAUSE_NS, pauseNs));
    return adminClient
        .getJson(process.adminAddress(), BenchRoutes.SAMPLE, JsonNode.class)
        .thenAccept(
            fields -> {
              for (Metric metric : Metric.values()) {
                if (fields.has(metric.getFieldName())) {
                  values.put(metric, fields.get(metric.getFieldName()).asLong());
                }
              }
            })
        .handle((_, _) -> sample);
  }
}
