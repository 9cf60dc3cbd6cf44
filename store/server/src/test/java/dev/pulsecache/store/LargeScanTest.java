package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.BLOBS;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Key;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import dev.pulsecache.protocol.manager.OriginManager;
import dev.pulsecache.protocol.manager.WriteBarrier;
import dev.pulsecache.protocol.origin.KeyRange;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.admission.CongestionSource;
import dev.pulsecache.store.client.CallExtent;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.RoutedArgument;
import dev.pulsecache.store.client.ScanRequest;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.reshard.LayoutSync;
import dev.pulsecache.store.state.Command;
import dev.pulsecache.store.state.LogEntry;
import dev.pulsecache.store.term.ClassPathMonitor;
import dev.pulsecache.store.term.FunctionRunner;
import dev.pulsecache.store.term.StoreContext;
import dev.pulsecache.store.term.StoreMetrics;
import dev.pulsecache.store.warmup.VolatileLog;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import dev.pulsecache.transport.LinkSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Drives one leader with a manual clock. The test is the leader's end of a client's link. */
final class LargeScanTest implements Link {
  private static final Shard SHARD = new Shard(0, 1);
  private static final Key<byte[]> LARGE_ROW = BLOBS.getKey("large");
  private static final Key<byte[]> SMALL_ROW = BLOBS.getKey("small");
  private static final int LARGE_ROW_BYTES = 50_000;
  private static final long BACKLOG_BYTES = 1 << 20;
  private static final long TIMEOUT_NS = MILLISECONDS.toNanos(100);

  @AutoClose private final IoLoop loop = new EpollLoop("leader");
  private final ManualClock clock = new ManualClock(0);
  private final List<Frame> sentFrames = new CopyOnWriteArrayList<>();
  private volatile long queuedBytes;
  private Replica replica;
  private LinkListener listener;
  private long requestCount;

  @BeforeEach
  void startLeader() {
    ClusterConfig config = ClusterFile.parse("services: {app: {}}").getConfig();
    Address unused = Address.ofLoopback(0);
    var local = new ReplicaConfig("leader", 0, unused, unused, unused, Path.of("unused"));
    var transport =
        NodeOptions.DEFAULT
            .transportFactory()
            .createTransport(loop, config.name(), local.id(), LinkSettings.DEFAULT);
    var context =
        new StoreContext(
            loop,
            transport,
            config,
            SHARD,
            ApplicationRegistry.load(_ -> {}, Map.of()),
            new FunctionRunner(loop, NodeOptions.DEFAULT, config.requestTimeout()),
            new ClassPathMonitor(),
            clock,
            new StoreMetrics());
    replica =
        new Replica(
            context,
            new LeaderPreference(new ShardConfig(0, List.of(local)), local, 0),
            new PeerReachability(transport, clock, local.id(), List.of(local)),
            new LayoutSync(transport, SHARD, config.store()));
    loop.runUnlessStopped(
        () -> {
          putRow(LARGE_ROW, LARGE_ROW_BYTES);
          putRow(SMALL_ROW, 1);
          replica.attachLog(new VolatileLog("leader", loop, replica));
          listener = replica.acceptLink(this);
          listener.onFrame(new Frame.Identify(1));
          loop.addIterationHook(replica::runPendingWork);
        });
    StoreCluster.waitUntil(() -> loop.submit(replica::isServing).join());
    sendScans(SMALL_ROW); // Registers the link.
    waitForResponses(1);
    sentFrames.clear();
  }

  @Test
  void smallScanOvertakesEarlierLargeScans() {
    sendScans(LARGE_ROW, LARGE_ROW, SMALL_ROW);

    assertThat(waitForResponses(3))
        .allMatch(response -> response.status() == Status.OK)
        .map(Frame.Response::requestId)
        .containsExactly(3L, 1L, 2L);
  }

  @Test
  void largeScanIsEvaluatedOnlyWhenItsLinkHasDrained() {
    queuedBytes = BACKLOG_BYTES;
    sendScans(LARGE_ROW, SMALL_ROW);
    assertThat(waitForResponses(1)).map(Frame.Response::requestId).containsExactly(2L);

    loop.runUnlessStopped(() -> putRow(LARGE_ROW, 2 * LARGE_ROW_BYTES));
    queuedBytes = 0;

    assertThat(waitForResponses(2).getLast().body()).hasSizeGreaterThan(2 * LARGE_ROW_BYTES);
  }

  @Test
  void mediumScanWaitsBeforeTheSendQueueOverflows() {
    loop.runUnlessStopped(() -> putRow(LARGE_ROW, 20_000));
    queuedBytes = 32 << 20;
    sendScans(LARGE_ROW);
    advanceClock(2 * TIMEOUT_NS);

    assertThat(waitForResponses(1))
        .map(Frame.Response::status)
        .containsExactly(Status.OUTCOME_UNKNOWN);
  }

  @Test
  void reportsCongestionOnlyBehindAResponseThatHasWaited() {
    queuedBytes = BACKLOG_BYTES;
    sendScans(LARGE_ROW, LARGE_ROW);
    advanceClock(MILLISECONDS.toNanos(11));
    sendScans(LARGE_ROW, SMALL_ROW);

    assertThat(sentFrames)
        .filteredOn(Frame.Congestion.class::isInstance)
        .containsExactly(new Frame.Congestion(3, CongestionSource.QUEUE));
  }

  @Test
  void heldScanTimesOut() {
    queuedBytes = BACKLOG_BYTES;
    sendScans(LARGE_ROW);
    advanceClock(TIMEOUT_NS);

    assertThat(waitForResponses(1).getFirst().status()).isEqualTo(Status.OUTCOME_UNKNOWN);
  }

  @Test
  void scanThatWaitedForAWriteIsPacedAgain() {
    OriginManager manager = requireNonNull(replica.getLeaderTerm()).manager;
    var ready = new CompletableFuture<Boolean>();
    WriteBarrier barrier =
        loop.submit(
                () -> manager.beginWrite(List.of(LARGE_ROW.toBytes()), () -> ready.complete(true)))
            .join();
    ready.join();
    loop.runUnlessStopped(barrier::markProposed);
    sendScans(LARGE_ROW, LARGE_ROW);

    queuedBytes = BACKLOG_BYTES;
    loop.runUnlessStopped(barrier::release);
    sendScans(SMALL_ROW);

    assertThat(waitForResponses(1)).map(Frame.Response::requestId).containsExactly(3L);
    queuedBytes = 0;
    assertThat(waitForResponses(3)).allMatch(response -> response.status() == Status.OK);
  }

  @Test
  void getThatWasRedirectedFromAnotherShardIsNeverComparedByContent() {
    CallKey get = new Shard(1, 1).createGetCall(ExternalKeys.KEYS.getKey(1, "schema").toBytes());

    loop.runUnlessStopped(
        () -> listener.onFrame(new Frame.Reclaim(new StorePosition(-1, 0), List.of(get))));

    StoreCluster.waitUntil(() -> sentFrames.stream().anyMatch(Frame.Reclaimed.class::isInstance));
    assertThat(sentFrames)
        .filteredOn(Frame.Reclaimed.class::isInstance)
        .map(frame -> ((Frame.Reclaimed) frame).grantIds()[0])
        .containsExactly(Frame.Reclaimed.REFUSED);
  }

  private void putRow(Key<byte[]> key, int valueBytes) {
    var command = new Command.SetRow(new KeyValue(key.toBytes(), new byte[valueBytes]));
    replica.getState().applyEntry(0, new LogEntry(0, List.of(command)));
  }

  /** The scans arrive in one loop iteration. */
  private void sendScans(Key<?>... prefixes) {
    loop.runUnlessStopped(
        () -> {
          for (Key<?> prefix : prefixes) {
            CallKey scan =
                SHARD.createScanCall(
                    new ScanRequest(KeyRange.ofPrefix(prefix.toBytes()), 10, false));
            var extent = new CallExtent.WholeShard(SHARD.createInitialMap().getOwnershipHash(0));
            var call =
                new CallKey(
                    scan.getEndpoint(), new RoutedArgument(extent, 0, scan.getArgument()).encode());
            listener.onFrame(
                new Frame.Request(
                    requestCount++, RequestKind.READ_UNSAVED, call, TIMEOUT_NS, null));
          }
          var _ = replica.runPendingWork();
        });
  }

  private void advanceClock(long durationNs) {
    loop.runUnlessStopped(() -> clock.nowNs += durationNs);
  }

  private List<Frame.Response> waitForResponses(int count) {
    StoreCluster.waitUntil(() -> listResponses().size() >= count);
    return listResponses();
  }

  private List<Frame.Response> listResponses() {
    return sentFrames.stream()
        .filter(Frame.Response.class::isInstance)
        .map(Frame.Response.class::cast)
        .toList();
  }

  @Override
  public void send(Frame frame) {
    sentFrames.add(frame);
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public String getPeerId() {
    return "client";
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public boolean wasEstablished() {
    return true;
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void close(String reason) {}
}
