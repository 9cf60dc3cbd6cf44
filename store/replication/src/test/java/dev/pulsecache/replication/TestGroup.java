package dev.pulsecache.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.config.StateDirectoryId;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.replication.disk.DiskProof;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.DevelopmentCertificates;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.jspecify.annotations.Nullable;

/** The replicas of one shard in this process, with real sockets and files. */
public final class TestGroup implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final String CLUSTER_TEXT = "services: {unused: {instances: 1}}";

  private final Path directory;
  private final Map<String, Member> members = new ConcurrentSkipListMap<>();
  private final Map<String, TestReplica> replicas = new ConcurrentSkipListMap<>();
  private final Set<String> isolatedIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Duration> delaysBySenderId = new ConcurrentHashMap<>();

  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);

  private ClusterConfig cluster = ClusterFile.parse(CLUSTER_TEXT).getConfig();
  long snapshotThresholdBytes = ReplicaSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES;
  long maxLogHeapBytes = ReplicaSettings.DEFAULT_MAX_LOG_HEAP_BYTES;
  Duration leaderTimeout = ReplicaSettings.DEFAULT_LEADER_TIMEOUT;
  boolean hasSyncRecords;
  String groupId = "shard";

  public TestGroup(Path directory, String... ids) throws IOException {
    this.directory = directory;
    for (String id : ids) {
      assignAddress(id);
    }
  }

  static ConditionFactory createWait() {
    return await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(5)).pollInSameThread();
  }

  public static void waitUntil(Callable<Boolean> condition) {
    createWait().until(condition);
  }

  void assignAddress(String id) throws IOException {
    InetAddress host =
        InetAddress.ofLiteral("127.0.7." + ThreadLocalRandom.current().nextInt(1, 255));
    int port = PortAllocator.allocateAddress().port();
    members.put(id, new Member(id, new InetSocketAddress(host, port)));
  }

  /** Gives the host name of {@code id} another IP address, as a change in DNS does. */
  void moveHostName(String id) throws IOException {
    InetSocketAddress previous = members.get(id).address();
    byte[] host = previous.getAddress().getAddress();
    host[2]++;
    members.put(
        id,
        new Member(
            id,
            new InetSocketAddress(
                InetAddress.getByAddress(previous.getHostString(), host), previous.getPort())));
    getReplicas().forEach(replica -> replica.log.updateMembers(getMembers()));
  }

  /** Lists the host names of {@code other}, which resolve to this group's own addresses. */
  void copyHostNames(TestGroup other) throws IOException {
    for (Member member : other.getMembers()) {
      members.put(member.id(), member);
      moveHostName(member.id());
    }
  }

  /**
   * Makes this group resolve the name of {@code id} to the address that it has in {@code other}.
   */
  void resolveAs(String id, TestGroup other) {
    members.put(id, other.members.get(id));
    getReplicas().forEach(replica -> replica.log.updateMembers(getMembers()));
  }

  /** Makes the replicas that start later belong to the state directory {@code name}. */
  void assignStateDirectory(String name) throws IOException {
    Path file = Files.writeString(directory.resolve(name + ".yaml"), CLUSTER_TEXT);
    Files.writeString(StateDirectoryId.getFile(file), name);
    cluster = ClusterFile.read(file).getConfig();
  }

  /** Makes the replicas that start later use TLS in {@code mode}, or plaintext if that is null. */
  void setTlsMode(TlsConfig.@Nullable Mode mode) throws Exception {
    Path files = directory.resolve("tls");
    if (Files.notExists(files)) {
      var _ = DevelopmentCertificates.createFiles(files, cluster.name(), List.of("localhost"));
    }
    String security =
        "security: {tls: {certificate: %1$s/certificate.pem, private_key: %1$s/private-key.pem, trusted_certificates: %1$s/authority.pem, mode: %2$s}}"
            .formatted(files, mode);
    cluster = ClusterFile.parse(CLUSTER_TEXT + "\n" + (mode == null ? "" : security)).getConfig();
  }

  /** Leaves a replica running. The caller closes it. */
  TestReplica detachReplica(String id) {
    return replicas.remove(id);
  }

  List<Member> getMembers() {
    return List.copyOf(members.values());
  }

  List<String> getIdsExcept(String excludedId) {
    return members.keySet().stream().filter(id -> !id.equals(excludedId)).toList();
  }

  Path getDataDirectory(String id) {
    return directory.resolve(id);
  }

  TestReplica getReplica(String id) {
    return replicas.get(id);
  }

  List<TestReplica> getReplicas() {
    return List.copyOf(replicas.values());
  }

  public ReplicaSettings getSettings(String id) {
    return getSettings(id, getDataDirectory(id));
  }

  ReplicaSettings getSettings(String id, Path dataDirectory) {
    return new ReplicaSettings(
        groupId,
        id,
        getMembers(),
        dataDirectory,
        leaderTimeout,
        Duration.ofSeconds(2),
        snapshotThresholdBytes,
        maxLogHeapBytes,
        hasSyncRecords ? getSyncRecordFile(id) : null);
  }

  /** Deletes what the stopped replica {@code id} has left in its host's memory. */
  void rebootHost(String id) throws IOException {
    DiskProof.deleteFiles(getDataDirectory(id));
  }

  Path getSyncRecordFile(String id) {
    return directory.resolve("records", id);
  }

  public TestReplica startReplica(String id) throws IOException {
    return startReplica(id, new RecordingStateMachine());
  }

  TestReplica startReplica(String id, RecordingStateMachine stateMachine) throws IOException {
    var channelFactory =
        ChannelFactory.create(
            cluster,
            channel -> {
              channel.pipeline().addLast(new PartitionHandler(id));
              channels.add(channel);
            });
    var replica = new TestReplica(getSettings(id), channelFactory, stateMachine);
    replicas.put(id, replica);
    return replica;
  }

  /** Starts the replicas that are not running, and waits until all are ready. */
  void startAll() throws IOException {
    startReplicas();
    waitUntil(() -> getReplicas().stream().allMatch(replica -> replica.log.isReady()));
  }

  /** Starts the replicas that are not running, and asserts that none becomes the leader. */
  void assertRefusalToRun() throws IOException {
    startReplicas();
    assertNeverTrue(() -> getReplicas().stream().anyMatch(TestReplica::isLeader));
  }

  void assertNeverTrue(Callable<Boolean> condition) {
    createWait().during(leaderTimeout.multipliedBy(4)).failFast(condition).until(() -> true);
  }

  void startReplicas() throws IOException {
    for (String id : members.keySet()) {
      if (!replicas.containsKey(id)) {
        startReplica(id);
      }
    }
  }

  /** Stops a replica, and throws the failure that had stopped it, if any. */
  public void stopReplica(String id) {
    TestReplica replica = replicas.remove(id);
    replica.close();
    replica.log.getTermination().join();
  }

  void stopAll() {
    getReplicas().forEach(TestReplica::close);
    replicas.keySet().forEach(this::stopReplica);
  }

  void raiseClusterVersion(ClusterVersion version) {
    for (TestReplica replica : getReplicas()) {
      replica
          .callLog(
              log -> {
                log.raiseClusterVersion(version);
                return CompletableFuture.completedFuture(true);
              })
          .join();
    }
  }

  /** Tells every replica, as pulse store accept-loss does, and waits until all are ready. */
  void acceptLoss() {
    waitUntil(() -> getReplicas().stream().anyMatch(replica -> replica.log.acceptLoss().join()));
    waitUntil(
        () -> {
          getReplicas().forEach(replica -> replica.log.acceptLoss().join());
          return getReplicas().stream().allMatch(replica -> replica.log.isReady());
        });
  }

  void isolateReplica(String id) {
    isolatedIds.add(id);
  }

  /** Delays everything that {@code id} sends from now on. */
  void delayReplica(String id, Duration delay) {
    delaysBySenderId.put(id, delay);
  }

  /** Closes the connections that other replicas have with {@code id}. */
  void resetConnections(String id) {
    // The group is a live view, to which each close adds a probe.
    channels.stream()
        .filter(channel -> id.equals(channel.attr(ChannelFactory.PEER_ID).get()))
        .toList()
        .forEach(channel -> channel.close().syncUninterruptibly());
  }

  void healPartition() {
    isolatedIds.clear();
  }

  public void eraseDisk(String id) throws IOException {
    Files.move(getDataDirectory(id), Files.createTempDirectory(directory, "erased").resolve(id));
  }

  Path backUpDisk(String id) throws IOException {
    Path backup = Files.createTempDirectory(directory, "backup");
    copyFiles(getDataDirectory(id), backup);
    return backup;
  }

  void restoreDisk(String id, Path backup) throws IOException {
    Files.createDirectories(getDataDirectory(id));
    eraseDisk(id);
    copyFiles(backup, Files.createDirectory(getDataDirectory(id)));
  }

  TestReplica waitForLeader() {
    return createWait()
        .until(
            () ->
                getReplicas().stream()
                    .filter(replica -> replica.isLeader() && !isolatedIds.contains(replica.id))
                    .findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  void makeLeader(String id) {
    waitUntil(
        () -> {
          TestReplica leader = waitForLeader();
          if (!leader.id.equals(id)) {
            leader.callLog(log -> log.transferLeadership(id)).exceptionally(_ -> null).join();
          }
          return getReplica(id).isLeader();
        });
  }

  /** Commits each value at least once, retrying after a change of leader. */
  void writeValues(String... values) {
    for (String value : values) {
      waitUntil(
          () -> waitForLeader().proposeValue(value).handle((_, cause) -> cause == null).join());
    }
  }

  /** Waits until every running replica has applied {@code values} in order, and nothing else. */
  void waitForValues(String... values) {
    for (TestReplica replica : getReplicas()) {
      createWait()
          .untilAsserted(
              () ->
                  assertThat(replica.stateMachine.getValues().stream().distinct())
                      .as(replica.id)
                      .containsExactly(values));
    }
  }

  @Override
  public void close() {
    stopAll();
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
  }

  private final class PartitionHandler extends ChannelInboundHandlerAdapter {
    private final String localId;

    PartitionHandler(String localId) {
      this.localId = localId;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      String peerId = context.channel().attr(ChannelFactory.PEER_ID).get();
      if (isolatedIds.contains(localId) || (peerId != null && isolatedIds.contains(peerId))) {
        ReferenceCountUtil.release(message);
        var _ = context.close();
      } else if (peerId != null && delaysBySenderId.containsKey(peerId)) {
        var _ =
            context
                .executor()
                .schedule(
                    () -> context.fireChannelRead(message),
                    delaysBySenderId.get(peerId).toNanos(),
                    TimeUnit.NANOSECONDS)
                .addListener(
                    delivery -> {
                      if (delivery.isCancelled()) { // The event loop has stopped.
                        ReferenceCountUtil.release(message);
                      }
                    });
      } else {
        context.fireChannelRead(message);
      }
    }
  }
}
