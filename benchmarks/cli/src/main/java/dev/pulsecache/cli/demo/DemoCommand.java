package dev.pulsecache.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.dashboard.DashboardServer;
import dev.pulsecache.dashboard.MetricSeries;
import dev.pulsecache.grocery.GroceryApplication;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.launcher.local.LaunchOptions;
import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Runs shoppers and price changes against the grocery example, without and with the cache, and checks every read.")
public final class DemoCommand implements Callable<Integer> {
  private static final int MAX_WARMUP_S = 5;

  /** The processes end before the optimizing compiler would repay its CPU time. */
  private static final LaunchOptions LAUNCH_OPTIONS =
      LaunchOptions.DEFAULT.withJvmOptions(List.of("-XX:TieredStopAtLevel=1"));

  @Option(
      names = "--duration",
      paramLabel = "S",
      description = "Measured seconds per run. Default: ${DEFAULT-VALUE}")
  private int durationS = 10;

  @Option(
      names = "--dashboard",
      description = "Serves the dashboard and runs only with the cache, until interrupted.")
  private boolean dashboardEnabled;

  @Option(
      names = "--state-dir",
      paramLabel = "DIR",
      description = "A new directory that keeps the logs and data. Default: a temporary one")
  private @Nullable Path stateDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (durationS < 1) {
      throw new InvalidInputException("--duration: expected at least 1 (found " + durationS + ")");
    }
    if (stateDirectory != null
        && (Files.exists(stateDirectory.resolve("uncached"))
            || Files.exists(stateDirectory.resolve("cached")))) {
      throw new InvalidInputException(
          "--state-dir: " + stateDirectory + " has an earlier demo's data");
    }
    System.out.println(
        "Call graph: gateway -> cart_view -> basket_pricing -> promotions -> stock -> store_db -> store");
    if (dashboardEnabled) {
      runDashboard();
      return ExitCode.OK;
    }
    DemoReport uncached = runCluster(false);
    DemoReport cached = runCluster(true);
    DemoReport.printComparison(uncached, cached);
    System.out.println("\nTo watch the live call graph in a browser: pulse demo --dashboard");
    return uncached.isSuccessful() && cached.isSuccessful() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private LocalCluster startCluster(boolean cachingEnabled)
      throws IOException, InterruptedException {
    System.out.printf(
        "%nStarting the cluster %s the cache...%n", cachingEnabled ? "with" : "without");
    ClusterFile file = readClusterFile().withField("caching", cachingEnabled);
    Path directory =
        stateDirectory == null
            ? null
            : stateDirectory.resolve(cachingEnabled ? "cached" : "uncached");
    return LocalCluster.startOwned(directory, file, LAUNCH_OPTIONS);
  }

  private void runDashboard() throws IOException, InterruptedException {
    try (LocalCluster cluster = startCluster(true);
        var client = new DemoClient(cluster.getConfig().getHttpAddresses());
        var traffic = new DemoTraffic(client);
        var server =
            new DashboardServer(
                cluster.getConfig().name(),
                cluster.getConfig()::getProcesses,
                cluster.getAdminClient(),
                0)) {
      traffic.start();
      server.serveUntilInterrupted(System.out);
    }
  }

  private DemoReport runCluster(boolean cachingEnabled) throws IOException, InterruptedException {
    try (LocalCluster cluster = startCluster(cachingEnabled);
        var client = new DemoClient(cluster.getConfig().getHttpAddresses())) {
      System.out.printf(
          "%d processes, %d shoppers%n",
          cluster.getConfig().getProcesses().size(), DemoTraffic.SHOPPER_COUNT);
      return runTraffic(cluster.getConfig(), client);
    }
  }

  private DemoReport runTraffic(ClusterConfig config, DemoClient client)
      throws IOException, InterruptedException {
    var traffic = new DemoTraffic(client);
    Histogram readLatencyNs;
    double initialHandlerRunCount;
    try (traffic) {
      traffic.start();
      showProgress("warm-up", Math.min(durationS, MAX_WARMUP_S), client, traffic);
      initialHandlerRunCount = fetchHandlerRunCount(config);
      client.readLatencyNs.reset();
      client.writeLatencyNs.reset();
      readLatencyNs = showProgress("measure", durationS, client, traffic);
    }
    readLatencyNs.add(client.readLatencyNs.getIntervalHistogram());
    return new DemoReport(
        readLatencyNs,
        client.writeLatencyNs.getIntervalHistogram(),
        fetchHandlerRunCount(config) - initialHandlerRunCount,
        traffic.checkedReadCount.sum(),
        traffic.staleReadCount.sum(),
        traffic.errorCount.sum());
  }

  /** Prints one line per second, and returns the read latencies of the whole phase. */
  private static Histogram showProgress(
      String phase, int phaseDurationS, DemoClient client, DemoTraffic traffic)
      throws InterruptedException {
    var phaseLatencyNs = new Histogram(3);
    for (int second = 1; second <= phaseDurationS; second++) {
      Thread.sleep(Duration.ofSeconds(1));
      Histogram latencyNs = client.readLatencyNs.getIntervalHistogram();
      phaseLatencyNs.add(latencyNs);
      System.out.printf(
          "  %s %3d s %5d reads/s  median %9s %4d price changes %3d orders  %d stale%n",
          phase,
          second,
          latencyNs.getTotalCount(),
          DemoReport.formatLatency(latencyNs, 50),
          traffic.priceChangeCount.sum(),
          traffic.orderCount.sum(),
          traffic.staleReadCount.sum());
    }
    return phaseLatencyNs;
  }

  static double fetchHandlerRunCount(ClusterConfig config) {
    try (var client = new AdminClient(config, Duration.ofSeconds(30))) {
      return config.getProcesses().stream()
          .map(process -> client.getText(process.adminAddress(), "/metrics"))
          .toList()
          .stream()
          .flatMap(metrics -> MetricSeries.parseSamples(metrics.join()).entrySet().stream())
          .filter(sample -> sample.getKey().name().equals("handler_runs_total"))
          .mapToDouble(Map.Entry::getValue)
          .sum();
    }
  }

  static ClusterFile readClusterFile() throws IOException {
    try (InputStream input =
        Objects.requireNonNull(GroceryApplication.class.getResourceAsStream("cluster.yaml"))) {
      return ClusterFile.parse(new String(input.readAllBytes(), UTF_8));
    }
  }
}
