package dev.pulsecache.bench.cluster;

import dev.pulsecache.bench.database.WorkloadDatabase;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.launcher.local.LaunchOptions;
import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The server processes of a benchmark on this machine. They end when it is closed. */
public final class BenchCluster implements AutoCloseable {
  private static final Predicate<String> IS_OUT_OF_MEMORY =
      Pattern.compile("OutOf(Direct)?MemoryError").asPredicate();

  private final LocalCluster launcher;
  private final CollectorLog collectorLog;
  private final List<String> hosts;
  private final Runnable termination;
  private @Nullable WorkloadDatabase database;

  BenchCluster(
      LocalCluster launcher, CollectorLog collectorLog, List<String> hosts, Runnable termination) {
    this.launcher = launcher;
    this.collectorLog = collectorLog;
    this.hosts = hosts;
    this.termination = termination;
  }

  /** Starts processes of this build; {@code stateDirectory} is null for a temporary one. */
  public static BenchCluster startProcesses(
      @Nullable Path stateDirectory,
      ClusterFile file,
      LaunchOptions options,
      CollectorLog collectorLog)
      throws IOException, InterruptedException {
    List<String> jvmOptions = new ArrayList<>(collectorLog.getJvmOptions());
    jvmOptions.addAll(options.jvmOptions());
    LocalCluster launcher =
        LocalCluster.startOwned(stateDirectory, file, options.withJvmOptions(jvmOptions));
    return new BenchCluster(launcher, collectorLog, options.hosts(), launcher::close);
  }

  /** Includes {@code database} in samples and faults. The caller closes it. */
  public void setDatabase(@Nullable WorkloadDatabase database) {
    this.database = database;
  }

  /** Returns empty if the tables are in the built-in store. */
  public Optional<WorkloadDatabase> findDatabase() {
    return Optional.ofNullable(database);
  }

  public LocalCluster getLauncher() {
    return launcher;
  }

  /** Returns the configuration of the whole cluster, other machines included. */
  public ClusterConfig getConfig() {
    return launcher.getConfig();
  }

  public boolean isLocal(ProcessConfig process) {
    return hosts.isEmpty() || hosts.contains(process.linkAddress().host());
  }

  /** Returns whether this machine is one of several. */
  public boolean isDistributed() {
    return !hosts.isEmpty();
  }

  public List<ProcessConfig> listLocalProcesses() {
    return getConfig().getProcesses().stream().filter(this::isLocal).toList();
  }

  /** Returns the pid of each running process. */
  public Map<ProcessConfig, Long> findPids() {
    Map<ProcessConfig, Long> pids = new LinkedHashMap<>();
    for (ProcessConfig process : listLocalProcesses()) {
      launcher.getPid(process.id()).ifPresent(pid -> pids.put(process, pid));
    }
    return pids;
  }

  /** Returns a failure for each process that is not running. */
  public List<String> describeExitedProcesses() {
    return listLocalProcesses().stream()
        .filter(process -> launcher.getPid(process.id()).isEmpty())
        .map(process -> process.id() + " was not running at the end; --state-dir keeps its log")
        .toList();
  }

  /** Returns the processes whose logs show that they ran out of memory. */
  public List<String> findOutOfMemoryIds() throws IOException {
    List<String> ids = new ArrayList<>();
    for (ProcessConfig process : listLocalProcesses()) {
      try (Stream<String> log =
          Files.lines(launcher.getLogFile(process.id()), StandardCharsets.ISO_8859_1)) {
        if (log.anyMatch(IS_OUT_OF_MEMORY)) {
          ids.add(process.id());
        }
      }
    }
    return ids;
  }

  CollectorLog getCollectorLog() {
    return collectorLog;
  }

  @Override
  public void close() {
    termination.run();
  }
}
