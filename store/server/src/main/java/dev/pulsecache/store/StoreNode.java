package dev.pulsecache.store;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.manager.Manager;
import dev.pulsecache.protocol.manager.ManagerStats;
import dev.pulsecache.protocol.origin.HotKey;
import dev.pulsecache.replication.Member;
import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.ManagerMetrics;
import dev.pulsecache.runtime.Meters;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.admission.TimedLink;
import dev.pulsecache.runtime.diagnostics.AwaitedHolder;
import dev.pulsecache.store.backup.BackupSource;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.reshard.LayoutSync;
import dev.pulsecache.store.reshard.MoveDriver;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.ShardUsage;
import dev.pulsecache.store.term.ClassPathMonitor;
import dev.pulsecache.store.term.FunctionRunner;
import dev.pulsecache.store.term.StoreContext;
import dev.pulsecache.store.term.StoreMetrics;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import dev.pulsecache.transport.LinkSettings;
import dev.pulsecache.transport.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One replica of a store shard, on one event loop. Thread-safe. */
public final class StoreNode implements MeterBinder, AutoCloseable {
  private final IoLoop loop;
  private final StoreContext context;
  private final int shardIndex;
  private final String description;
  private final Replica replica;
  private final ReplicatedLog log;
  final Transport transport;
  private final PeerReachability peers;
  private final Relays relays;
  private final BackupViews backupViews;
  private final ElectionWait electionWait;
  final LayoutSync layoutSync;
  private final StallDetector stallDetector;
  final MoveDriver moveDriver;
  private final IoLoop.Timer tickTimer;
  private final CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
  private volatile boolean isStopping;
  private volatile int linkPort;

  /** Confined to the event loop. */
  private long reportedStoreId;

  private StoreNode(
      IoLoop loop,
      StoreContext context,
      ReplicaConfig local,
      NodeOptions options,
      ReplicatedLog.Factory logFactory)
      throws IOException {
    ClusterConfig config = context.config();
    this.loop = loop;
    this.context = context;
    this.shardIndex = local.shardIndex();
    this.description = describeReplica(config, local);
    this.transport = context.transport();
    this.layoutSync = new LayoutSync(transport, context.shard(), config.store());
    ShardConfig shard = ElectionOrder.sortReplicas(config.store().shards(), shardIndex);
    this.peers = new PeerReachability(transport, options.clock(), local.id(), shard.replicas());
    this.replica =
        new Replica(
            context,
            new LeaderPreference(shard, local, options.clock().getMonotonicNs()),
            peers,
            layoutSync);
    // The data directory records the group id, so it refuses another cluster or shard count.
    String groupId = context.shard() + " of cluster " + config.name();
    var settings =
        new ReplicaSettings(
            groupId,
            local.id(),
            getMembers(shard),
            local.dataDirectory(),
            Duration.ofNanos(config.lease().leaseDurationNs()));
    this.log = logFactory.open(settings, loop, options.channelFactory(), replica);

    this.electionWait = new ElectionWait(options.clock());
    this.backupViews = new BackupViews(loop, options.clock(), replica, log);
    this.relays = new Relays(transport, replica, peers);
    this.moveDriver = new MoveDriver(context, options, local.id());
    this.stallDetector = new StallDetector(options.clock());
    this.tickTimer =
        loop.scheduleWithFixedDelay(() -> replica.runOrStop(this::tick), Manager.TICK_INTERVAL_NS);
    Runnable iterationHook = this::finishIteration;
    loop.addIterationHook(() -> replica.runOrStop(iterationHook));

    loop.execute(
        () -> {
          transport.setClusterVersionListener(log::raiseClusterVersion);
          transport.raiseClusterVersion(log.getConfirmedVersion());
          layoutSync.start(
              log::getSupportedVersion, () -> replica.runOrStop(replica::handlePeerLayouts));
        });
    loop.execute(() -> replica.runOrStop(() -> replica.attachLog(log)));
  }

  /**
   * Opens the data directory of {@code local} and serves on its addresses. Blocks, so it must not
   * be called on {@code loop}. The caller closes the loop after the node.
   *
   * @param registry supplies update functions and initial values, from the classes of the calling
   *     thread's context class loader
   * @throws IOException also if the directory was created with another shard count
   */
  public static StoreNode start(
      IoLoop loop,
      ClusterConfig config,
      ReplicaConfig local,
      ApplicationRegistry registry,
      NodeOptions options)
      throws IOException {
    return start(loop, config, local, registry, options, ReplicatedLog::open);
  }

  /** Starts a replica whose log comes from {@code logFactory}, such as a simulated one. */
  public static StoreNode start(
      IoLoop loop,
      ClusterConfig config,
      ReplicaConfig local,
      ApplicationRegistry registry,
      NodeOptions options,
      ReplicatedLog.Factory logFactory)
      throws IOException {
    var shard = new Shard(local.shardIndex(), config.store().initialShardCount());
    var context =
        new StoreContext(
            loop,
            options
                .transportFactory()
                .createTransport(
                    loop, config.name(), local.id(), LinkSettings.forLease(config.lease())),
            config,
            shard,
            registry,
            new FunctionRunner(loop, options, config.requestTimeout()),
            new ClassPathMonitor(),
            options.clock(),
            new StoreMetrics());
    if (config.application() != null && !registry.getInitialValueFunctions().isEmpty()) {
      context
          .classPath()
          .start(config.application(), Thread.currentThread().getContextClassLoader());
    }
    StoreNode node;
    try {
      node = new StoreNode(loop, context, local, options, logFactory);
    } catch (IOException | RuntimeException e) {
      context.classPath().close();
      throw e;
    }
    try {
      node.linkPort =
          node.transport
              .listen(
                  local.linkAddress().toSocketAddress(),
                  TimedLink.wrapAcceptor(options.clock(), node::acceptLink))
              .getPort();
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /** See {@link ReplicatedLog#createGroup}. */
  public CompletableFuture<Boolean> createShard() {
    return log.createGroup();
  }

  /** See {@link ReplicatedLog#acceptLoss}. */
  public CompletableFuture<Boolean> acceptLoss() {
    return log.acceptLoss();
  }

  /** See {@link ReplicatedLog#trustDisk}. */
  public CompletableFuture<Boolean> trustDisk() {
    return log.trustDisk();
  }

  /** See {@link ReplicatedLog#permitCreation}. */
  public void permitCreation() {
    log.permitCreation();
  }

  /** Returns what a tool's cluster file must say of a replica: its id, shard and cluster. */
  public static String describeReplica(ClusterConfig config, ReplicaConfig replica) {
    return "%s (%s, cluster %s)"
        .formatted(
            replica.id(),
            new Shard(replica.shardIndex(), config.store().initialShardCount()),
            config.name());
  }

  /** See {@link #describeReplica}. */
  public String getDescription() {
    return description;
  }

  public int getLinkPort() {
    return linkPort;
  }

  private void tick() {
    stallDetector.recordTick();
    context.functions().tick();
    replica.tick();
    relays.tick();
    moveDriver.tick(replica.getLeaderTerm());
  }

  private LinkListener acceptLink(Link link) {
    return electionWait.wrapListener(link::isOpen, relays.acceptLink(link));
  }

  private void finishIteration() {
    if (reportedStoreId == 0) {
      reportedStoreId = getStoreId();
      transport.setStoreId(reportedStoreId);
    }
    electionWait.releaseProbes(replica.isServing());
    context.functions().finishIteration();
    backupViews.runPendingWork();
    if (replica.runPendingWork()) {
      loop.execute(() -> {});
    }
  }

  private static List<Member> getMembers(ShardConfig shard) {
    return shard.replicas().stream().map(StoreNode::createMember).toList();
  }

  private static Member createMember(ReplicaConfig replica) {
    Address address = replica.raftAddress();
    return new Member(
        replica.id(), InetSocketAddress.createUnresolved(address.host(), address.port()));
  }

  /** Applies the shards of a changed cluster file, which may have dropped this replica's. */
  public void updateConfig(ClusterConfig config) {
    moveDriver.config = config;
    loop.execute(() -> layoutSync.updateConfig(config.store()));
    if (shardIndex >= config.store().shards().size()) {
      return;
    }
    ShardConfig shard = ElectionOrder.sortReplicas(config.store().shards(), shardIndex);
    log.updateMembers(getMembers(shard));
    loop.execute(() -> replica.updateShard(shard));
  }

  /** Returns whether the replica has caught up, knows a leader and is not stopping or stalled. */
  public boolean isReady() {
    LeaderTerm term = replica.getLeaderTerm();
    return !isStopping
        && (term == null || !term.isAwaitingLostLeases())
        && !stallDetector.isStalled()
        && !layoutSync.hasConflict()
        && !layoutSync.isAwaitingPeers()
        && !context.functions().hasStuckFunction()
        && log.isReady();
  }

  /** Returns whether this replica leads and hears from a majority. */
  public boolean isLeader() {
    return replica.isLeader() && log.isReady();
  }

  /** Returns this replica's applied rows above {@code afterKey}, in key order. Not linearizable. */
  public CompletableFuture<List<KeyValue>> listRows(byte[] afterKey, int maxCount) {
    return loop.submit(() -> replica.getState().rows.listRows(afterKey, maxCount));
  }

  @Nullable LeaderTerm getLeaderTerm() {
    return replica.getLeaderTerm();
  }

  /** Returns the random id that all shards of the store share, or 0 until this replica has it. */
  public long getStoreId() {
    return ShardLayout.readStoreId(replica.getState().rows);
  }

  public ClusterVersion getClusterVersion() {
    return context.getClusterVersion();
  }

  /** Raises the version durably and for good; see {@link ClusterVersion}. */
  public CompletableFuture<Void> raiseClusterVersion(ClusterVersion version) {
    return CompletableFuture.runAsync(() -> transport.raiseClusterVersion(version), loop);
  }

  public ShardUsage getUsage() {
    return new ShardUsage(replica.getState().rows.getHeapBytes(), RowTable.MAX_HEAP_BYTES);
  }

  public BackupSource getBackupSource() {
    return backupViews;
  }

  /** Returns the holders for which this replica's write barriers wait. */
  public CompletableFuture<List<AwaitedHolder>> listAwaitedHolders() {
    return loop.submit(replica::listAwaitedHolders);
  }

  /** Returns the most written keys of the current term, or none on a follower. */
  public CompletableFuture<List<HotKey>> listHotKeys(int maxCount) {
    return loop.submit(() -> replica.listHotKeys(maxCount));
  }

  /**
   * Revokes the cached initial values after the default locale or time zone has changed, and waits
   * until no client serves one. It must not be called on the event loop.
   *
   * @throws java.util.concurrent.CompletionException after a timeout, when all leases have expired
   */
  public void dropInitialValues() {
    if (!context.registry().getInitialValueFunctions().isEmpty()) {
      var revoked = new CompletableFuture<@Nullable Void>();
      loop.execute(
          () -> replica.runOrStop(() -> replica.revokeAllResults(() -> revoked.complete(null))));
      ClusterConfig config = context.config();
      long timeoutNs = config.requestTimeout().toNanos() + config.lease().leaseDurationNs();
      revoked.orTimeout(timeoutNs, TimeUnit.NANOSECONDS).join();
    }
  }

  /** Returns the statistics of the current term's origin manager, or null on a follower. */
  public CompletableFuture<@Nullable ManagerStats> getStats() {
    return CompletableFuture.<@Nullable ManagerStats>supplyAsync(replica::getManagerStats, loop);
  }

  /**
   * Prepares a stop that makes no write wait for a lease: a leader revokes its grants and transfers
   * leadership. The future completes when the replica does not lead. Idempotent.
   */
  public CompletableFuture<@Nullable Void> drain() {
    isStopping = true;
    loop.execute(() -> replica.runOrStop(() -> replica.beginDrain(() -> drained.complete(null))));
    return drained;
  }

  /**
   * Makes this replica hand over each term as soon as a follower can take it, and keeps other
   * leaders from handing over to it. It still votes. Poll {@link #isLeader} for the effect.
   */
  public void setLeadershipDeclined(boolean isDeclined) {
    loop.execute(() -> replica.setLeadershipDeclined(isDeclined));
  }

  /** Returns a future that fails if the replica stops itself; the process should then exit. */
  public CompletableFuture<Void> getTermination() {
    return log.getTermination();
  }

  /** Registers the {@code pulse_*} meters. */
  @Override
  public void bindTo(MeterRegistry registry) {
    context.metrics().bindTo(registry);
    new ManagerMetrics(this::getStats, context.config().memory(), transport.getStatistics())
        .bindTo(registry);
    var meters = new Meters(registry);
    meters.addGauge("store.leader", () -> isLeader() ? 1 : 0);
    meters.addGauge("store.rows", () -> replica.getState().rows.getRowCount());
    meters.addGauge("store.data.bytes", () -> replica.getState().rows.getDataBytes());
    meters.addGauge("store.row.heap.bytes", () -> getUsage().rowBytes());
    meters.addGauge("store.row.heap.limit.bytes", () -> RowTable.MAX_HEAP_BYTES);
    meters.addGauge("store.session.bytes", () -> replica.getState().sessions.getUsedBytes());
    meters.addGauge(
        "store.pending.write.bytes",
        () -> replica.readLeaderGauge(LeaderTerm::getPendingWriteBytes));
    meters.addGauge(
        "store.external.blocks",
        () -> replica.readLeaderGauge(term -> term.blocks.getBlockCount()));
  }

  /** Closes every link and the log. Blocks, so it must not be called on the event loop. */
  @Override
  public void close() {
    isStopping = true;
    tickTimer.cancel();
    context.classPath().close();
    loop.execute(layoutSync::closeQueries);
    transport.close();
    log.close();
    drained.complete(null);
  }
}
