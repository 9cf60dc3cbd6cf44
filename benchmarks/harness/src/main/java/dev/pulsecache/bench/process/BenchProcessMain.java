package dev.pulsecache.bench.process;

import dev.pulsecache.bench.cores.CoreSharing;
import dev.pulsecache.bench.service.TtlCache;
import dev.pulsecache.bench.service.WorkloadApplication;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.launcher.ProcessOptions;
import dev.pulsecache.launcher.ProcessRunner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The main class of a benchmark process. System properties select its mode. */
public final class BenchProcessMain {
  private static final String MODE_PROPERTY = "pulse.bench.mode";
  private static final String FAULTS_PROPERTY = "pulse.bench.faults";
  private static final String ZONE_ROUND_TRIP_PROPERTY = "pulse.bench.zoneRoundTripNs";

  /** The cores of the launcher, of which a process may have only a part. */
  private static final String CORE_COUNT_PROPERTY = "pulse.bench.coreCount";

  private BenchProcessMain() {}

  /**
   * Returns the JVM options that select {@code mode}, enable clock and network faults, and add
   * {@code zoneRoundTrip} to the connections between zones.
   */
  public static List<String> getJvmOptions(
      BenchmarkMode mode, boolean acceptsFaults, Duration zoneRoundTrip) {
    List<String> options = new ArrayList<>();
    options.add("-D" + MODE_PROPERTY + "=" + mode.name());
    options.add("-D" + FAULTS_PROPERTY + "=" + acceptsFaults);
    options.add("-D" + CORE_COUNT_PROPERTY + "=" + Runtime.getRuntime().availableProcessors());
    if (zoneRoundTrip.isPositive()) {
      options.add("-D" + ZONE_ROUND_TRIP_PROPERTY + "=" + zoneRoundTrip.toNanos());
    }
    return options;
  }

  public static void main(String[] arguments) {
    ProcessRunner.runMain(arguments, BenchProcessMain::createOptions);
  }

  private static ProcessOptions createOptions(ClusterConfig config, ProcessConfig processConfig) {
    CoreSharing.enableIfCrowded(
        config, processConfig, Integer.getInteger(CORE_COUNT_PROPERTY, Integer.MAX_VALUE));
    var mode =
        BenchmarkMode.valueOf(System.getProperty(MODE_PROPERTY, BenchmarkMode.STRICT.name()));
    TtlCache ttlCache =
        mode == BenchmarkMode.TTL ? new TtlCache(config.memory().resultBytes()) : null;
    Duration roundTrip = Duration.ofNanos(Long.getLong(ZONE_ROUND_TRIP_PROPERTY, 0));
    ZoneNetwork network =
        processConfig.zone() == null ? null : new ZoneNetwork(config, processConfig, roundTrip);
    ActiveFaults faults =
        Boolean.getBoolean(FAULTS_PROPERTY) || roundTrip.isPositive()
            ? new ActiveFaults(network)
            : null;
    ProcessOptions options =
        ProcessOptions.DEFAULT.withStartListener(
            process -> {
              if (network != null) {
                network.registerMeters(process.getMeterRegistry());
              }
              BenchRoutes.addRoutes(process, ttlCache, faults);
            });
    if (ttlCache != null) {
      WorkloadApplication.setTtlCache(ttlCache);
      options = options.withFetcherDecorator(ttlCache::decorateFetcher);
    }
    if (mode == BenchmarkMode.ASYNC && processConfig instanceof ReplicaConfig) {
      options = options.withTransportDecorator(AsyncInvalidation::new);
    }
    if (faults != null) {
      return options.withClock(faults).withChannelCustomizer(faults);
    }
    return network == null ? options : options.withChannelCustomizer(network::addPeer);
  }
}
