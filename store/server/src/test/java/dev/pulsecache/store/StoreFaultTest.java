package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.TIMEOUT;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.BLOBS;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.SLOW_ROWS;
import static dev.pulsecache.store.TestApplication.WRITER;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.store.client.CallExtent;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.SessionId;
import dev.pulsecache.store.client.StoreLimits;
import dev.pulsecache.store.client.WriteId;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.client.WriteRequest;
import dev.pulsecache.store.term.PendingWrite;
import dev.pulsecache.store.write.WritePipeline;
import dev.pulsecache.transport.IoLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoreFaultTest {
  private static final List<String> REPLICA_IDS = List.of("store-0-0", "store-0-1", "store-0-2");

  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;

  @Test
  void appliesEachWriteOnceAndReadsFreshAcrossFailovers() throws Exception {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    Queue<Long> sums = new ConcurrentLinkedQueue<>();
    var isStopped = new AtomicBoolean();
    Runnable client =
        () -> {
          while (!isStopped.get()) {
            long sum = cluster.call(WRITER, INCREMENT, "key");
            sums.add(sum);
            assertThat(cluster.call(READER, GET, "key")).isGreaterThanOrEqualTo(sum);
          }
        };
    List<Future<?>> clients = new ArrayList<>();
    Runnable awaitProgress =
        () -> {
          int expectedCount = sums.size() + 100;
          waitUntil(
              () -> sums.size() >= expectedCount || clients.stream().anyMatch(Future::isDone));
        };
    try (var executor = Executors.newCachedThreadPool();
        AutoCloseable _ = () -> isStopped.set(true)) {
      for (int index = 0; index < 8; index++) {
        clients.add(executor.submit(client));
      }
      awaitProgress.run();
      String crashedId = cluster.awaitLeaderId(0);
      cluster.stopProcess(crashedId);
      awaitProgress.run();
      cluster.startProcess(crashedId);
      waitUntil(cluster.getReplica(crashedId)::isReady);
      cluster.getNetwork().isolateProcess(cluster.awaitLeaderId(0));
      awaitProgress.run();
      cluster.getNetwork().unblockTraffic();
      awaitProgress.run();
    }
    for (Future<?> future : clients) {
      future.get();
    }
    assertThat(sums.stream().sorted())
        .isEqualTo(LongStream.rangeClosed(1, sums.size()).boxed().toList());
    assertThat(cluster.call(READER, GET, "key")).isEqualTo(sums.size());
  }

  @Test
  void replicaIsNotReadyWhileItsEventLoopIsStalled() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    String leaderId = cluster.awaitLeaderId(0);
    StoreNode leader = cluster.getReplica(leaderId);
    waitUntil(leader::isReady);
    var released = new CompletableFuture<Void>();

    cluster.getLoop(leaderId).execute(released::join);
    try {
      waitUntil(() -> !leader.isReady());
    } finally {
      released.complete(null);
    }

    waitUntil(leader::isReady);
  }

  @Test
  void shedsAReadBacklogAndKeepsServing() {
    cluster = TestApplication.startCluster(directory, 1, TestApplication.LONG_LEASE);
    var keys = LongStream.range(0, 2000).mapToObj(index -> SLOW_ROWS.getKey(index)).toList();

    assertThatThrownBy(() -> cluster.evaluate(READER, context -> context.getStore().getAll(keys)))
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(ServiceException.Kind.OVERLOADED));

    assertThat(cluster.call(WRITER, INCREMENT, "key")).isOne();
    assertThat(cluster.call(READER, GET, "key")).isOne();
  }

  @Test
  void shedsLaterRequestsBeforeTheOneThatBeganABacklog() {
    cluster = TestApplication.startCluster(directory, 1, TestApplication.LONG_LEASE);
    List<CompletableFuture<?>> bulkReads = new ArrayList<>();

    // Each read takes the leader 500 ms, and a new one arrives every 200 ms.
    Awaitility.await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(200))
        .until(
            () -> {
              long firstIndex = 100L * bulkReads.size();
              var keys =
                  LongStream.range(firstIndex, firstIndex + 100)
                      .mapToObj(index -> SLOW_ROWS.getKey(index))
                      .toList();
              bulkReads.add(
                  cluster.evaluateAsync(
                      READER, TIMEOUT, context -> context.getStore().getAll(keys)));
              return bulkReads.stream().anyMatch(CompletableFuture::isCompletedExceptionally);
            });

    assertThat(bulkReads.getFirst()).succeedsWithin(TIMEOUT);
    assertThat(bulkReads)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .extracting(read -> ((ServiceException) read.exceptionNow()).getKind())
        .containsOnly(ServiceException.Kind.OVERLOADED);

    assertThat(cluster.call(WRITER, INCREMENT, "key")).isOne();
    assertThat(cluster.call(READER, GET, "key")).isOne();
  }

  @Test
  void errorInTheWritePathStopsTheReplica() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    String leaderId = cluster.awaitLeaderId(0);
    StoreNode leader = cluster.getReplica(leaderId);
    cluster
        .getLoop(leaderId)
        .runUnlessStopped(
            () ->
                requireNonNull(leader.getLeaderTerm())
                    .setRowListener(
                        _ -> {
                          throw new OutOfMemoryError("injected");
                        }));

    var _ = cluster.invoke(WRITER, INCREMENT, "key", TIMEOUT);

    assertThat(leader.getTermination())
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withCauseInstanceOf(OutOfMemoryError.class);
    assertThat(leader.isLeader()).isFalse();
    assertThat(leader.isReady()).isFalse();
  }

  @Test
  void exceptionInTheOriginManagerStopsTheReplica() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    cluster.callUntilCached(READER, GET, "key");
    String leaderId = cluster.awaitLeaderId(0);
    StoreNode leader = cluster.getReplica(leaderId);
    Predicate<byte[]> failingFilter =
        _ -> {
          throw new IllegalStateException("injected");
        };

    cluster
        .getLoop(leaderId)
        .execute(
            () ->
                requireNonNull(leader.getLeaderTerm())
                    .manager
                    .beginRevocation(failingFilter, () -> {}));

    assertThat(leader.getTermination())
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withStackTraceContaining("injected");
    assertThat(leader.isReady()).isFalse();
    assertThat(cluster.call(WRITER, INCREMENT, "key")).isOne();
    assertThat(cluster.call(READER, GET, "key")).isOne();
  }

  @Test
  void fullQueueRefusesNoDuplicateOfAnAcceptedWrite() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    String leaderId = cluster.awaitLeaderId(0);
    IoLoop loop = cluster.getLoop(leaderId);
    WritePipeline pipeline = requireNonNull(cluster.getReplica(leaderId).getLeaderTerm()).pipeline;
    var session = new SessionId(UUID.randomUUID(), 0);
    var value = new byte[StoreLimits.MAX_VALUE_BYTES];
    IntFunction<CompletableFuture<Status>> submitWrite =
        sequence -> {
          var status = new CompletableFuture<Status>();
          var request =
              new WriteRequest(
                  new WriteId(session, sequence, 0),
                  List.of(
                      new WriteOperation.Expect(
                          new KeyValue(BLOBS.getKey(sequence).toBytes(), value))));
          loop.runUnlessStopped(
              () ->
                  pipeline.submitWrite(
                      new PendingWrite(
                          request,
                          new CallExtent.Unchecked(),
                          0,
                          Long.MAX_VALUE,
                          null,
                          reply -> status.complete(reply.status()))));
          return status;
        };
    submitWrite.apply(0).join();
    loop.runUnlessStopped(() -> pipeline.setPaused(true));
    assertThat(IntStream.range(1, 20).mapToObj(submitWrite).toList().getLast())
        .isCompletedWithValue(Status.OVERLOADED);

    List<CompletableFuture<Status>> duplicates =
        List.of(submitWrite.apply(0), submitWrite.apply(1));
    loop.runUnlessStopped(() -> pipeline.setPaused(false));

    assertThat(duplicates).extracting(CompletableFuture::join).containsOnly(Status.NOT_FOUND);
  }

  @Test
  void clientReplacesAnEvictedSession() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    cluster.call(READER, INCREMENT, "key");
    // Concurrent writes do not release each other's replies, so these exceed the session budget.
    cluster.evaluate(
        WRITER,
        context ->
            LongStream.range(0, 8)
                .mapToObj(
                    index ->
                        context
                            .getStore()
                            .updateAsync(
                                COUNTERS.getKey(index), TestApplication.CREATE_REPLY, 2_200_000))
                .toList()
                .getLast()
                .join());

    assertThat(cluster.call(READER, INCREMENT, "key")).isEqualTo(2);
  }

  @Test
  void clientCutOffFromTheLeaderGoesThroughAFollower() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    cluster.callUntilCached(READER, GET, "key");
    String leaderId = cluster.awaitLeaderId(0);
    cluster
        .getNetwork()
        .blockTraffic(
            (sender, receiver) -> Set.of(leaderId, READER).equals(Set.of(sender, receiver)));

    for (long sum = 1; sum <= 6; sum++) {
      assertThat(cluster.call(sum % 2 == 0 ? READER : WRITER, INCREMENT, "key")).isEqualTo(sum);
      assertThat(cluster.call(READER, GET, "key")).isEqualTo(sum);
      assertThat(cluster.callUntilCached(READER, GET, "key")).isEqualTo(sum);
    }

    // The relaying follower may become the leader.
    cluster.stopProcess(cluster.awaitLeaderId(0));
    assertThat(cluster.call(WRITER, INCREMENT, "key")).isEqualTo(7);
    assertThat(cluster.call(READER, GET, "key")).isEqualTo(7);
  }

  @Test
  void successorReturnsTheStoredReply() {
    cluster = TestApplication.startCluster(directory, 1, Map.of("caching", false));
    cluster.call(WRITER, INCREMENT, "key");
    String leaderId = cluster.awaitLeaderId(0);
    cluster
        .getNetwork()
        .blockTraffic((sender, receiver) -> sender.startsWith("store") && receiver.equals(WRITER));
    CompletableFuture<Outcome> write = cluster.invoke(WRITER, INCREMENT, "key", TIMEOUT);
    waitUntil(() -> cluster.call(READER, GET, "key") == 2);
    assertThat(cluster.getReplica(leaderId).getStats().join().resultCount()).isZero();
    cluster.stopProcess(leaderId);
    cluster
        .getNetwork()
        .blockTraffic((sender, receiver) -> sender.equals(leaderId) && receiver.equals(WRITER));
    assertThat(write.join().body()).asString().isEqualTo("2");
    assertThat(cluster.call(READER, GET, "key")).isEqualTo(2);
  }

  @Test
  void distinguishesUnknownOutcomeFromRefusal() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    Duration timeout = Duration.ofSeconds(1);
    cluster.call(WRITER, INCREMENT, "key");
    cluster.getNetwork().blockTraffic((_, receiver) -> receiver.equals(WRITER));
    assertThat(cluster.invoke(WRITER, INCREMENT, "key", timeout).join().status())
        .isEqualTo(Status.OUTCOME_UNKNOWN);

    REPLICA_IDS.forEach(cluster::stopProcess);
    // On a loaded machine, the request's own deadline may pass first, which is also unknown.
    waitUntil(
        () ->
            cluster.invoke(READER, INCREMENT, "key", timeout).join().status()
                == Status.UNAVAILABLE);
  }

  @Test
  void stuckBarrierDelaysOnlyItsOwnKey() {
    cluster = TestApplication.startCluster(directory, 1, TestApplication.LONG_LEASE);
    cluster.callUntilCached(READER, GET, "held");
    cluster.getNetwork().isolateProcess(READER);
    CompletableFuture<Outcome> stuckWrite = cluster.invoke(WRITER, INCREMENT, "held", TIMEOUT);

    for (int count = 1; count <= 20; count++) {
      assertThat(cluster.call(WRITER, INCREMENT, "other")).isEqualTo(count);
    }
    assertThat(cluster.call(WRITER, GET, "held")).isZero();
    assertThat(stuckWrite).isNotDone();

    cluster.getNetwork().unblockTraffic();
    assertThat(stuckWrite.join().status()).isEqualTo(Status.OK);
    assertThat(cluster.call(READER, GET, "held")).isOne();
  }

  @Test
  void drainSparesTheSuccessorItsWait() {
    cluster = TestApplication.startCluster(directory, 1, TestApplication.LONG_LEASE);
    cluster.callUntilCached(READER, GET, "key");
    String leaderId = cluster.awaitLeaderId(0);

    assertThat(cluster.getReplica(leaderId).drain()).succeedsWithin(TIMEOUT);
    cluster.stopProcess(leaderId);

    assertThat(cluster.call(WRITER, INCREMENT, "key")).isOne();
    assertThat(cluster.call(READER, GET, "key")).isOne();
  }

  @Test
  void instanceThatDrainsDuringAHandoverSparesTheSuccessorItsWait() {
    Map<String, Object> settings = new HashMap<>(TestApplication.LONG_LEASE);
    settings.put("request_timeout", "60s");
    cluster = TestApplication.startCluster(directory, 1, settings);
    cluster.callUntilCached(READER, GET, "key");
    String leaderId = cluster.awaitLeaderId(0);
    REPLICA_IDS.forEach(
        id -> cluster.getNetwork().delayTraffic(id, READER, Duration.ofMillis(250)));

    assertThat(cluster.getReplica(leaderId).drain()).succeedsWithin(TIMEOUT);
    assertThat(cluster.getInstance(READER).drain()).succeedsWithin(TIMEOUT);
    cluster.stopProcess(READER);
    cluster.stopProcess(leaderId);

    assertThat(cluster.call(WRITER, INCREMENT, "key")).isOne();
  }

  @Test
  void writeWaitsNoLeaseAfterAHolderAndTheLeaderDrainTogether() {
    cluster = TestApplication.startCluster(directory, 1, TestApplication.LONG_LEASE);
    String leaderId = cluster.awaitLeaderId(0);
    cluster.callUntilCached(READER, GET, "key");

    cluster.getInstance(READER).drain().join();
    // The process exits before it can reach the successor, but after the leader's last check.
    cluster
        .getNetwork()
        .blockTraffic((sender, receiver) -> sender.equals(READER) && !receiver.equals(leaderId));
    assertThat(cluster.getReplica(leaderId).drain()).succeedsWithin(TIMEOUT);
    cluster.stopProcess(READER);

    assertThat(cluster.call(WRITER, INCREMENT, "key")).isOne();
  }

  @Test
  void restoresSnapshotAndLogAfterAllReplicasStop() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    for (int index = 0; index < 20; index++) {
      var key = BLOBS.getKey(index);
      cluster.evaluate(
          WRITER, context -> context.getStore().putAsync(key, new byte[1 << 20]).join());
      cluster.call(WRITER, INCREMENT, "key");
    }
    REPLICA_IDS.forEach(cluster::stopProcess);
    REPLICA_IDS.forEach(cluster::startProcess);

    assertThat(cluster.call(READER, GET, "key")).isEqualTo(20);
    byte[] blob =
        cluster.evaluate(READER, context -> context.getStore().get(BLOBS.getKey(0)).orElseThrow());
    assertThat(blob).hasSize(1 << 20);
  }

  @Test
  void addedShardDoesNotServe() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    var config = cluster.createConfigWithAddedShard();
    List<String> addedIds = List.of("store-1-0", "store-1-1", "store-1-2");
    addedIds.forEach(id -> cluster.startProcess(id, config));
    waitUntil(() -> addedIds.stream().map(cluster::getReplica).allMatch(StoreNode::isReady));
    Awaitility.await()
        .during(Duration.ofMillis(500))
        .atMost(TIMEOUT)
        .until(() -> addedIds.stream().map(cluster::getReplica).noneMatch(StoreNode::isLeader));
  }

  @Test
  void refusesChangedShardCount() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    cluster.close();
    assertThatThrownBy(() -> TestApplication.startCluster(directory, 2, Map.of()))
        .hasMessageContainingAll("shard 0 of 1", "shard 0 of 2");
  }
}
