package dev.pulsecache.launcher.local;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.ClusterFileWatcher;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.DrainRoutes;
import dev.pulsecache.launcher.ProcessReport;
import dev.pulsecache.replication.disk.DataDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The processes of a cluster on this machine.
 *
 * <p>All state is in the state directory, so any JVM can {@link #open} a cluster that another
 * started. Methods block until their effect is complete, and may be called concurrently. An unknown
 * id or service throws {@link InvalidInputException}. A failed start kills what it started, unless
 * that has joined running processes, and throws {@link LaunchException} with the end of the failed
 * process's log.
 */
public final class LocalCluster implements AutoCloseable {
  private enum Lifetime {
    DETACHED,
    OWNED,
    OWNED_TEMPORARY
  }

  private static final Duration READY_PROBE_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration READY_PROBE_INTERVAL = Duration.ofMillis(100);

  private final StateDirectory state;
  private final LaunchOptions options;
  private final Lifetime lifetime;
  private final ProcessController controller;
  private final List<String> notices = new CopyOnWriteArrayList<>();
  private volatile ClusterConfig config;
  private @Nullable AdminClient adminClient;
  private boolean closed;

  private LocalCluster(StateDirectory state, Lifetime lifetime) throws IOException {
    this.state = state;
    this.lifetime = lifetime;
    this.options = state.readLaunchOptions();
    this.config = readConfigOrSnapshot();
    this.controller =
        new ProcessController(state, options, this::getAdminClient, lifetime != Lifetime.DETACHED);
  }

  /** Running processes ignore an invalid cluster file, and so must the commands that stop them. */
  private ClusterConfig readConfigOrSnapshot() throws IOException {
    try {
      return ClusterFile.read(state.getClusterFile()).getConfig();
    } catch (InvalidInputException e) {
      Path snapshot = state.findLatestSnapshot().orElseThrow(() -> e);
      notices.add(e.getMessage() + "\nUsing its last valid version, " + snapshot);
      return ClusterFile.read(snapshot).getConfig();
    }
  }

  /**
   * Starts a cluster that outlives this JVM, and returns when every process is ready. An existing
   * state directory is reopened with its data and addresses.
   */
  public static LocalCluster startDetached(
      Path stateDirectory, ClusterFile file, LaunchOptions options)
      throws IOException, InterruptedException {
    return start(stateDirectory, file, options, Lifetime.DETACHED);
  }

  /**
   * Like {@link #startDetached}, but the processes end with {@link #close} or with this JVM, even
   * if it is killed.
   *
   * @param stateDirectory null for a temporary directory, which is deleted at the end
   */
  public static LocalCluster startOwned(
      @Nullable Path stateDirectory, ClusterFile file, LaunchOptions options)
      throws IOException, InterruptedException {
    return stateDirectory == null
        ? start(Files.createTempDirectory("pulse-"), file, options, Lifetime.OWNED_TEMPORARY)
        : start(stateDirectory, file, options, Lifetime.OWNED);
  }

  /** Opens an existing state directory without starting anything. */
  public static LocalCluster open(Path stateDirectory) throws IOException {
    if (!new StateDirectory(stateDirectory).containsCluster()) {
      throw new InvalidInputException(
          "state directory " + stateDirectory + " has no cluster; start one with pulse up");
    }
    return new LocalCluster(StateDirectory.create(stateDirectory), Lifetime.DETACHED);
  }

  /** Returns {@code file} with the addresses that a start would use, and starts nothing. */
  public static ClusterFile resolveCounts(Path stateDirectory, ClusterFile file)
      throws IOException {
    return new ClusterResolver(StateDirectory.create(stateDirectory)).resolveCounts(file);
  }

  private static LocalCluster start(
      Path stateDirectory, ClusterFile file, LaunchOptions options, Lifetime lifetime)
      throws IOException, InterruptedException {
    StateDirectory state = StateDirectory.create(stateDirectory);
    LocalCluster cluster =
        state.runLocked(
            _ -> {
              DataLocations locations = DataLocations.load(state);
              var resolver = new ClusterResolver(state);
              ClusterFile resolved = resolver.resolveCounts(file);
              if (state.listRunningIds().isEmpty()) {
                locations.importMarkers(file);
                // A refusal must come before the file that names the latest data is replaced.
                var _ =
                    new DataCheck(state, locations, options, resolver.getPreviousConfig())
                        .checkStart(
                            resolved.getConfig(),
                            listLocalProcesses(resolved.getConfig(), options));
                locations.write();
                state.deleteSnapshots();
                resolved.write(state.getClusterFile());
                state.writeLaunchOptions(options);
                return new LocalCluster(state, lifetime);
              }
              var running = new LocalCluster(state, Lifetime.DETACHED);
              if (lifetime == Lifetime.DETACHED
                  && running.config.equals(resolved.getConfigAt(state.getClusterFile()))
                  && running.options.equals(options)) {
                return running;
              }
              running.close();
              throw new LaunchException(
                  "another cluster is running in " + stateDirectory + "; stop it with pulse down");
            });
    // A paused process cannot notice that its owner has exited.
    if (lifetime != Lifetime.DETACHED) {
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    }
    try {
      cluster.startAll();
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Returns the resolved configuration, which lists every process. */
  public ClusterConfig getConfig() {
    return config;
  }

  /** Returns what an operator must know: created data directories, or an invalid cluster file. */
  public List<String> getNotices() {
    return List.copyOf(notices);
  }

  public Path getStateDirectory() {
    return state.root();
  }

  public Path getLogFile(String id) {
    return state.getLogFile(checkId(id));
  }

  /** Returns a client whose requests time out after one second. */
  public synchronized AdminClient getAdminClient() {
    if (adminClient == null) {
      adminClient = new AdminClient(config, ProcessController.PROBE_TIMEOUT);
    }
    return adminClient;
  }

  /** Returns the pid of the Java process, or empty if it is not running on this machine. */
  public OptionalLong getPid(String id) {
    return state.findProcess(id).stream().mapToLong(OsProcess::pid).findAny();
  }

  /**
   * Probes every process, on other hosts too. A running one is reported with the addresses at which
   * it started, also if it has left the cluster file. Takes about a second at most.
   */
  public List<ProcessStatus> getStatus() throws IOException, InterruptedException {
    Map<String, ProcessConfig> processes = new LinkedHashMap<>();
    config.getProcesses().forEach(process -> processes.put(process.id(), process));
    Map<String, ProcessConfig> listed = Map.copyOf(processes);
    state.listRunningProcesses().forEach(process -> processes.put(process.id(), process));
    return ConcurrentTasks.runAll(
        List.copyOf(processes.values()),
        process -> getStatus(process, !hasSameAddresses(process, listed.get(process.id()))));
  }

  private static boolean hasSameAddresses(ProcessConfig running, @Nullable ProcessConfig listed) {
    return listed != null
        && running.linkAddress().equals(listed.linkAddress())
        && running.adminAddress().equals(listed.adminAddress());
  }

  private ProcessStatus getStatus(ProcessConfig process, boolean isRemoved)
      throws InterruptedException {
    OptionalLong pid = getPid(process.id());
    Optional<ProcessReport> report =
        options.isLocal(process) && pid.isEmpty()
            ? Optional.empty()
            : controller.fetchReport(process);
    return new ProcessStatus(
        process,
        pid,
        report.filter(ProcessReport::ready).isPresent(),
        report.filter(ProcessReport::leader).isPresent(),
        isRemoved);
  }

  /** Starts every process of this machine that is not running, and waits until all are ready. */
  public void startAll() throws IOException, InterruptedException {
    startProcesses(() -> listLocalProcesses(config, options));
  }

  /**
   * Starts one process at its old addresses, unless it is running, and waits until it is ready. A
   * replica that needs its stopped peers for that is left running.
   *
   * @return the ids of those peers
   */
  @CanIgnoreReturnValue
  public List<String> startProcess(String id) throws IOException, InterruptedException {
    ProcessConfig process =
        prepareStart(() -> List.of(config.getProcess(checkLocal(id)))).getFirst();
    return controller.startOne(config, process);
  }

  /** Starts the processes at the same moment, as machines do that return together, and waits. */
  public void startProcessesAtOnce(List<String> ids) throws IOException, InterruptedException {
    List<ProcessConfig> processes =
        prepareStart(() -> ids.stream().map(id -> config.getProcess(checkLocal(id))).toList());
    controller.startAtOnce(config, processes);
  }

  private void startProcesses(Supplier<List<ProcessConfig>> selection)
      throws IOException, InterruptedException {
    List<ProcessConfig> processes = prepareStart(selection);
    controller.startAll(config, processes);
  }

  /**
   * Lets the next start use the data directories of {@code shard} as they are. Returns false, and
   * changes nothing, if one of its replicas is running.
   */
  public boolean trustStoppedShard(ShardConfig shard) throws IOException {
    return state.runLocked(
        _ -> {
          if (shard.replicas().stream()
              .anyMatch(replica -> state.findProcess(replica.id()).isPresent())) {
            return false;
          }
          DataLocations locations = DataLocations.load(state);
          config = ClusterFile.read(state.getClusterFile()).getConfig();
          List<ReplicaConfig> replicas = config.store().shards().get(shard.index()).replicas();
          List<ReplicaConfig> local = replicas.stream().filter(options::isLocal).toList();
          if (local.isEmpty()) {
            throw new InvalidInputException(
                "state directory %s has no replica of shard %d; pass --config instead of --state-dir"
                    .formatted(state.root(), shard.index()));
          }
          if (local.equals(replicas)
              && local.stream()
                  .map(ReplicaConfig::dataDirectory)
                  .noneMatch(DataDirectory::isInitialized)) {
            throw new InvalidInputException(
                "no data directory of shard %d has data, so there is no disk to continue with"
                    .formatted(shard.index()));
          }
          for (ReplicaConfig replica : local) {
            locations.acceptLoss(config, replica);
          }
          return true;
        });
  }

  /** Reads the cluster file again, and checks the data directories before anything starts. */
  private List<ProcessConfig> prepareStart(Supplier<List<ProcessConfig>> selection)
      throws IOException {
    return state.runLocked(
        _ -> {
          DataLocations locations = DataLocations.load(state);
          state.prepareId(options);
          config = ClusterFile.read(state.getClusterFile()).getConfig();
          List<ProcessConfig> selected = selection.get();
          checkRunningAddresses(selected);

          notices.addAll(
              new DataCheck(state, locations, options, null).checkStart(config, selected));
          locations.write();
          return selected;
        });
  }

  /** A process keeps the addresses at which it started, so it never becomes ready at new ones. */
  private void checkRunningAddresses(List<ProcessConfig> selected) throws IOException {
    for (ProcessConfig running : state.listRunningProcesses()) {
      for (ProcessConfig listed : selected) {
        if (listed.id().equals(running.id()) && !hasSameAddresses(running, listed)) {
          throw new LaunchException(
              "%1$s still runs at its previous addresses (link %2$s, admin %3$s); stop it with pulse stop %1$s"
                  .formatted(running.id(), running.linkAddress(), running.adminAddress()));
        }
      }
    }
  }

  /** See {@link ShardMajority#checkStop}. */
  public void checkStop(Collection<String> ids) throws IOException, InterruptedException {
    List<String> stoppingIds = addDrainedPeerIds(ids);
    ShardMajority.checkStop(config, stoppingIds, collectReadyPeerIds(stoppingIds)::contains);
  }

  /** Adds the drained replicas of the shards of {@code ids}, which may be killed at any time. */
  List<String> addDrainedPeerIds(Collection<String> ids) {
    Stream<String> drainedIds =
        config.store().shards().stream()
            .map(ShardConfig::replicas)
            .filter(replicas -> replicas.stream().anyMatch(replica -> ids.contains(replica.id())))
            .flatMap(List::stream)
            .filter(
                replica -> DrainRoutes.isDrained(getAdminClient(), replica.adminAddress()).join())
            .map(ReplicaConfig::id);
    return Stream.concat(ids.stream(), drainedIds).distinct().toList();
  }

  /**
   * Waits until no other command stops, drains or changes replicas, and excludes them until the
   * result is closed. Two such commands could otherwise both pass their check of a majority.
   */
  public FileChannel lockReplicas() throws IOException {
    var channel =
        FileChannel.open(state.root().resolve("replica-lock"), CREATE, WRITE, NOFOLLOW_LINKS);
    if (channel.tryLock() == null) {
      System.err.println("Waiting for another command that changes replicas...");
      channel.lock();
    }
    config = readConfigOrSnapshot();
    return channel;
  }

  /**
   * Returns the ready replicas of the shards of {@code ids}, or enough for a majority without them.
   */
  Set<String> collectReadyPeerIds(Collection<String> ids) throws IOException, InterruptedException {
    Set<String> readyIds = new HashSet<>();
    for (ShardConfig shard : config.store().shards()) {
      if (shard.replicas().stream().anyMatch(replica -> ids.contains(replica.id()))) {
        readyIds.addAll(
            collectReadyIds(
                shard,
                found ->
                    found.stream().filter(id -> !ids.contains(id)).count() >= shard.getMajority()));
      }
    }
    return readyIds;
  }

  /**
   * Probes the running replicas of {@code shard} until those found ready suffice, for at most
   * {@link #READY_PROBE_TIMEOUT}. One probe is not enough, because an election makes all of them
   * unready.
   */
  Set<String> collectReadyIds(ShardConfig shard, Predicate<Set<String>> isSufficient)
      throws IOException, InterruptedException {
    Set<String> readyIds = new HashSet<>();
    List<ReplicaConfig> pending = new ArrayList<>(shard.replicas());
    pending.removeIf(replica -> options.isLocal(replica) && getPid(replica.id()).isEmpty());
    long startNs = System.nanoTime();
    while (true) {
      ConcurrentTasks.runAll(pending, replica -> getStatus(replica, /* isRemoved= */ false))
          .stream()
          .filter(ProcessStatus::ready)
          .forEach(status -> readyIds.add(status.process().id()));
      pending.removeIf(replica -> readyIds.contains(replica.id()));
      if (pending.isEmpty()
          || isSufficient.test(readyIds)
          || System.nanoTime() - startNs > READY_PROBE_TIMEOUT.toNanos()) {
        return readyIds;
      }
      Thread.sleep(READY_PROBE_INTERVAL);
    }
  }

  /** Drains one process (SIGTERM) and waits until it has exited. */
  public void stopProcess(String id) throws IOException, InterruptedException {
    controller.drainAll(List.of(checkId(id)));
  }

  /** Sends SIGKILL and waits until the process has exited. */
  public void killProcess(String id) throws IOException, InterruptedException {
    controller.killAll(List.of(checkId(id)));
  }

  /** Sends SIGKILL to all, and then waits until they have exited. */
  public void killProcesses(List<String> ids) throws IOException, InterruptedException {
    controller.killAll(ids.stream().map(this::checkId).toList());
  }

  /** Sends SIGSTOP. */
  public void pauseProcess(String id) throws IOException, InterruptedException {
    getRunningProcess(id).sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resumeProcess(String id) throws IOException, InterruptedException {
    getRunningProcess(id).sendSignal("CONT");
  }

  /**
   * Adds loopback instances to a service or drains its last ones. The other processes learn of the
   * change from the cluster file, which they watch.
   */
  public void resizeService(String serviceName, int instanceCount)
      throws IOException, InterruptedException {
    List<InstanceConfig> previous =
        state.runLocked(_ -> writeInstanceCount(serviceName, instanceCount));
    List<InstanceConfig> current = getService(config, serviceName).instances();
    controller.startAll(config, current.stream().skip(previous.size()).toList());
    controller.drainAll(previous.stream().skip(instanceCount).map(InstanceConfig::id).toList());
  }

  /**
   * Adds empty loopback shards to the store, or stops its last ones, which must own no partition.
   * Their data directories stay.
   */
  public void resizeStore(int shardCount) throws IOException, InterruptedException {
    List<ReplicaConfig> previous = DataLocations.listReplicas(config);
    int previousCount = config.store().shardCount();
    config = state.runLocked(_ -> writeShardCount(shardCount));
    List<String> removedIds =
        previous.stream()
            .filter(replica -> replica.shardIndex() >= shardCount)
            .map(ReplicaConfig::id)
            .toList();
    if (!removedIds.isEmpty()) {
      // Until a client has reloaded the file, it may need these shards to redirect it.
      Thread.sleep(ClusterFileWatcher.POLL_INTERVAL.multipliedBy(6));
      controller.drainAll(removedIds);
    }
    List<ProcessConfig> added;
    try {
      added =
          prepareStart(
              () ->
                  DataLocations.listReplicas(config).stream()
                      .filter(
                          replica ->
                              !state.wasStarted(replica.id())
                                  || !previous.contains(replica)
                                  || isShardStopped(replica.shardIndex()))
                      .map(ProcessConfig.class::cast)
                      .toList());
    } catch (IOException | RuntimeException e) {
      // A listed shard that cannot start would stop backups and every later start.
      config = state.runLocked(_ -> writeShardCount(Math.min(previousCount, shardCount)));
      throw e;
    }
    controller.startAll(config, added);
  }

  private boolean isShardStopped(int shardIndex) {
    return config.store().shards().get(shardIndex).replicas().stream()
        .allMatch(replica -> getPid(replica.id()).isEmpty());
  }

  private ClusterConfig writeShardCount(int shardCount) throws IOException {
    if (!options.hosts().isEmpty()) {
      throw new InvalidInputException(
          "this state directory runs only the hosts %s; list the shards in every cluster file, and pass --config"
              .formatted(options.hosts()));
    }
    ClusterFile file = ClusterFile.read(state.getClusterFile());
    StoreConfig store = file.getConfig().store();
    List<ProcessConfig> processes = new ArrayList<>(file.getConfig().getProcesses());
    processes.removeIf(
        process -> process instanceof ReplicaConfig replica && replica.shardIndex() >= shardCount);
    processes.addAll(
        new ClusterResolver(state)
            .createAddedReplicas(store.shardCount(), shardCount, file.getConfig()));
    ClusterFile resized =
        file.withInitialShardCount(store.initialShardCount()).withProcesses(processes);
    resized.write(state.getClusterFile());
    return resized.getConfig();
  }

  /** Drains the entry services, then the other services, then the store. The data stays. */
  public void stopAll() throws IOException, InterruptedException {
    controller.drainAll(getEntryInstanceIds());
    List<String> serviceIds = new ArrayList<>(state.listRunningIds());
    DataLocations.listReplicas(config).forEach(replica -> serviceIds.remove(replica.id()));
    controller.drainAll(serviceIds);
    controller.drainAll(state.listRunningIds());
  }

  /** Kills the processes of an owned cluster; leaves those of any other running. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (adminClient != null) {
      adminClient.close();
    }
    try {
      if (lifetime != Lifetime.DETACHED) {
        controller.killAll(state.listRunningIds());
      }
      if (lifetime == Lifetime.OWNED_TEMPORARY) {
        state.delete();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the instances that the service had before. */
  private List<InstanceConfig> writeInstanceCount(String serviceName, int instanceCount)
      throws IOException {
    ClusterFile file = ClusterFile.read(state.getClusterFile());
    ServiceConfig service = getService(file.getConfig(), serviceName);
    List<ProcessConfig> processes = new ArrayList<>(file.getConfig().getProcesses());
    Set<String> usedIds = Set.copyOf(processes.stream().map(ProcessConfig::id).toList());
    processes.removeAll(service.instances().stream().skip(instanceCount).toList());
    for (int index = 0, count = service.instances().size(); count < instanceCount; index++) {
      if (!usedIds.contains(ClusterResolver.formatInstanceId(serviceName, index))) {
        processes.add(
            new ClusterResolver(state).createInstance(service, index, file.getConfig().zones()));
        count++;
      }
    }
    ClusterFile resized = file.withProcesses(processes);
    resized.write(state.getClusterFile());
    config = resized.getConfig();
    return service.instances();
  }

  private static ServiceConfig getService(ClusterConfig config, String name) {
    ServiceConfig service = config.services().get(name);
    if (service == null) {
      throw new InvalidInputException(
          "unknown service \"" + name + "\"; expected one of " + config.services().keySet());
    }
    return service;
  }

  private List<String> getEntryInstanceIds() {
    return config.services().values().stream()
        .filter(ServiceConfig::entry)
        .flatMap(service -> service.instances().stream())
        .map(InstanceConfig::id)
        .toList();
  }

  private OsProcess getRunningProcess(String id) throws LaunchException {
    return state
        .findProcess(checkId(id))
        .orElseThrow(() -> new LaunchException(id + " is not running"));
  }

  /** Also accepts a running process that has left the cluster file. */
  private String checkId(String id) {
    return state.findProcess(id).isPresent() ? id : checkLocal(id);
  }

  private String checkLocal(String id) {
    ProcessConfig process = config.getProcess(id);
    if (!options.isLocal(process)) {
      throw new InvalidInputException(id + " runs on host " + process.linkAddress().host());
    }
    return id;
  }

  private static List<ProcessConfig> listLocalProcesses(
      ClusterConfig config, LaunchOptions options) {
    List<ProcessConfig> processes =
        config.getProcesses().stream().filter(options::isLocal).toList();
    if (processes.isEmpty()) {
      String scope = options.hosts().isEmpty() ? "" : " on hosts " + options.hosts();
      throw new InvalidInputException("cluster " + config.name() + " lists no process" + scope);
    }
    return processes;
  }
}
