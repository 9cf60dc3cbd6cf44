package dev.pulsecache.bench.cluster;

import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.process.BenchRoutes;
import dev.pulsecache.bench.process.ProcessSample;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.Recorder;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.http.AdminClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Samples every process at each whole second of the run, and records its memory use in the history.
 * The work of a process that misses a sample counts towards its next one. Thread-safe.
 */
public final class ClusterSampler implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMillis(950);
  private static final ProcessSample START_OF_PROCESS = new ProcessSample(0, 0, 0, 0, 0, 0, 0);

  private final Supplier<ClusterConfig> configSource;
  private final RunClock clock;
  private final Recorder recorder;
  private final AdminClient adminClient;
  private final Thread thread;

  private final Map<String, ProcessSample> lastSamples = new HashMap<>();

  /** By second, then by process id. */
  private final TreeMap<Integer, Map<String, ServerUsage>> usage = new TreeMap<>();

  private int sampledUntilS = -1;
  private boolean isClosed;

  public ClusterSampler(Supplier<ClusterConfig> configSource, RunClock clock, Recorder recorder) {
    this.configSource = configSource;
    this.clock = clock;
    this.recorder = recorder;
    adminClient = new AdminClient(configSource.get(), TIMEOUT);
    thread = Thread.ofPlatform().name("sampler").daemon().start(this::runSampling);
  }

  /** Returns the usage in {@code [startS, endS)}; waits for the sample at {@code endS}. */
  public ServerUsage getUsage(int startS, int endS) throws InterruptedException {
    return getUsageByProcess(startS, endS).values().stream()
        .reduce(ServerUsage.ZERO, ServerUsage::combineWith);
  }

  /** Like {@link #getUsage}, by process id. */
  public synchronized Map<String, ServerUsage> getUsageByProcess(int startS, int endS)
      throws InterruptedException {
    while (sampledUntilS < endS && !isClosed) {
      wait();
    }
    Map<String, ServerUsage> sums = new TreeMap<>();
    usage
        .subMap(startS, endS)
        .values()
        .forEach(
            second -> second.forEach((id, part) -> sums.merge(id, part, ServerUsage::combineWith)));
    return sums;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    notifyAll();
    thread.interrupt();
  }

  private void runSampling() {
    try (adminClient) {
      // Rounds that take over a second skip samples, so that none is attributed to an earlier time.
      for (int timeS = 0; ; timeS = Math.max(timeS + 1, (int) clock.getTimeS())) {
        clock.sleepUntil(timeS);
        sampleProcesses(timeS);
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private void sampleProcesses(int timeS) {
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (ProcessConfig process : configSource.get().getProcesses()) {
      requests.add(
          adminClient
              .getJson(process.adminAddress(), BenchRoutes.SAMPLE, ProcessSample.class)
              .thenAccept(sample -> addSample(process.id(), timeS, sample))
              .exceptionally(_ -> null));
    }
    requests.forEach(CompletableFuture::join);
    synchronized (this) {
      sampledUntilS = timeS;
      notifyAll();
    }
  }

  private synchronized void addSample(String id, int timeS, ProcessSample sample) {
    if (isClosed) {
      return;
    }
    ProcessSample previous = lastSamples.put(id, sample);
    if (previous == null || previous.pid() != sample.pid()) {
      previous = START_OF_PROCESS;
    }
    usage
        .computeIfAbsent(timeS - 1, _ -> new HashMap<>())
        .put(id, ServerUsage.between(previous, sample));
    recorder.recordEvent(
        new Event.MemorySample(
            id, clock.getTimeNs(), sample.resultBytes(), sample.dependencyBytes()));
  }
}
