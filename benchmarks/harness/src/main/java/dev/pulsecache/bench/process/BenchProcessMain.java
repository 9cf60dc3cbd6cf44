package dev.pulsecache.bench.process;

import dev.pulsecache.bench.service.TtlCache;
import dev.pulsecache.bench.service.WorkloadApplication;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.launcher.ProcessOptions;
import dev.pulsecache.launcher.ProcessRunner;
import java.util.List;

/** The main class of a benchmark process. System properties select its mode. */
public final class BenchProcessMain {
  private static final String MODE_PROPERTY = "pulse.bench.mode";
  private static final String FAULTS_PROPERTY = "pulse.bench.faults";

  private BenchProcessMain() {}

  /** Returns the JVM options that select {@code mode} and enable clock and network faults. */
  public static List<String> getJvmOptions(BenchmarkMode mode, boolean acceptsFaults) {
    return List.of(
        "-D" + MODE_PROPERTY + "=" + mode.name(), "-D" + FAULTS_PROPERTY + "=" + acceptsFaults);
  }

  public static void main(String[] arguments) {
    ProcessRunner.runMain(arguments, BenchProcessMain::createOptions);
  }

  private static ProcessOptions createOptions(ClusterConfig config, ProcessConfig processConfig) {
    var mode =
        BenchmarkMode.valueOf(System.getProperty(MODE_PROPERTY, BenchmarkMode.STRICT.name()));
    TtlCache ttlCache =
        mode == BenchmarkMode.TTL ? new TtlCache(config.memory().resultBytes()) : null;
    ActiveFaults faults = Boolean.getBoolean(FAULTS_PROPERTY) ? new ActiveFaults() : null;
    ProcessOptions options =
        ProcessOptions.DEFAULT.withStartListener(
            process -> BenchRoutes.addRoutes(process, ttlCache, faults));
    if (ttlCache != null) {
      WorkloadApplication.setTtlCache(ttlCache);
      options = options.withFetcherDecorator(ttlCache::decorateFetcher);
    }
    if (mode == BenchmarkMode.ASYNC && processConfig instanceof ReplicaConfig) {
      options = options.withTransportDecorator(AsyncInvalidation::new);
    }
    return faults == null ? options : options.withClock(faults).withChannelCustomizer(faults);
  }
}
