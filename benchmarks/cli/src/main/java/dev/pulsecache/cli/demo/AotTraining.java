package dev.pulsecache.cli.demo;

import dev.pulsecache.cli.PulseCommand;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.launcher.ProcessOptions;
import dev.pulsecache.launcher.PulseProcess;
import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The training run for the JVM's ahead-of-time cache, which {@code bin/pulse} creates once per
 * build. It runs the whole demo cluster in one JVM, to load the classes of every kind of process.
 */
final class AotTraining {
  private static final Duration TRAFFIC_DURATION = Duration.ofSeconds(1);

  private AotTraining() {}

  /** Takes an empty directory for the store's data. */
  static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    ClusterFile file = DemoCommand.readClusterFile().withField("request_timeout", "15s");
    ClusterConfig config = LocalCluster.resolveCounts(directory, file).getConfig();
    for (ProcessConfig process : config.getProcesses()) {
      PulseProcess.start(config, process, ProcessOptions.DEFAULT);
    }
    try (var client = new DemoClient(config.getHttpAddresses());
        var traffic = new DemoTraffic(client)) {
      traffic.start();
      Thread.sleep(TRAFFIC_DURATION);
    }
    System.out.println(DemoCommand.fetchHandlerRunCount(config) + " handler runs");
    PulseCommand.main(new String[] {"--help"});
  }
}
