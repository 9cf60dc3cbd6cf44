package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TrackerTestBase.READER;
import static dev.pulsecache.postgres.TrackerTestBase.WRITER;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.postgres.store.WriteIntent;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.store.client.ExternalKeys;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** R22 at the store. Each read returns the index of its handler run, so no database is needed. */
final class BlockGroupTest {
  private static final ReadEndpoint<Request, Integer> READ =
      ReadEndpoint.of("app.read", Request.class, Integer.class);
  private static final Map<String, ?> LONG_LEASE =
      Map.of("duration", "600s", "link_timeout", "200s");
  private static final Request WRITTEN = new Request(1, 10);
  private static final Request UNWRITTEN = new Request(1, 11);
  private static final List<Long> WRITTEN_KEYS = List.of(WRITTEN.key);

  record Request(long sourceId, long key) {}

  enum GroupEnding {
    CLOSED,
    LEFT_OPEN,
    DELETED_WHILE_OPEN
  }

  private final WriteIntent group = WriteIntent.create(WRITTEN.sourceId, 1, WriteIntent.SHARED);
  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;

  private void startCluster(Map<String, ?> lease) {
    var runCount = new AtomicInteger();
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of("lease", lease, "audit_sample_rate", 0),
            registry ->
                registry.addRead(
                    READ,
                    (context, request) -> {
                      var _ =
                          context
                              .getStore()
                              .get(ExternalKeys.KEYS.getKey(request.sourceId, request.key));
                      return runCount.incrementAndGet();
                    }));
    commitBatch(group.createGroupOpening());
  }

  @Test
  void memberBlocksOnlyItsKeysUntilItsDeletion() {
    startCluster(LONG_LEASE);
    cluster.callUntilCached(READER, READ, WRITTEN);
    cluster.callUntilCached(READER, READ, UNWRITTEN);

    commitBatch(group.createMemberInsertion(0, WRITTEN_KEYS));
    commitBatch(group.createMemberInsertion(1, WRITTEN_KEYS));
    commitBatch(group.createMemberDeletion(0));
    assertBlocked(WRITTEN);
    commitBatch(group.createMemberDeletion(1));
    cluster.callUntilCached(READER, READ, WRITTEN);
    commitBatch(group.createGroupClosing(List.of(), WRITTEN_KEYS));

    assertThat(cluster.isCached(READER, READ, WRITTEN)).isTrue();
    assertThat(cluster.isCached(READER, READ, UNWRITTEN)).isTrue();
    assertThat(tryCommitBatch(group.createMemberInsertion(2, WRITTEN_KEYS))).isFalse();
  }

  /** The isolated reader cannot retire its link, so the closing must not wait for it. */
  @Test
  void successorBlocksTheDatabaseUntilTheGroupCloses() {
    startCluster(LONG_LEASE);
    cluster.callUntilCached(READER, READ, UNWRITTEN);
    commitBatch(group.createMemberInsertion(0, WRITTEN_KEYS));
    cluster.getNetwork().isolateProcess(READER);
    cluster.stopProcess(cluster.awaitLeaderId(0));

    cluster.callUntilCached(WRITER, READ, new Request(2, WRITTEN.key));
    assertThat(cluster.call(WRITER, READ, WRITTEN))
        .isNotEqualTo(cluster.call(WRITER, READ, WRITTEN));
    assertThat(tryCommitBatch(group.createMemberInsertion(1, WRITTEN_KEYS))).isFalse();
    commitBatch(group.createGroupClosing(WRITTEN_KEYS, WRITTEN_KEYS));

    cluster.callUntilCached(WRITER, READ, UNWRITTEN);
    cluster.getNetwork().unblockTraffic();
    assertBlocked(WRITTEN);
    commitBatch(group.createDeletion());
    cluster.callUntilCached(READER, READ, WRITTEN);
    assertThat(cluster.isCached(READER, READ, UNWRITTEN)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void holderThatMissedAnInvalidationCannotReclaimTheKey(GroupEnding ending) {
    startCluster(Map.of("duration", "2s"));
    int staleRunIndex = cluster.callUntilCached(READER, READ, WRITTEN);
    String leaderId = cluster.awaitLeaderId(0);
    cluster.getNetwork().isolateProcess(READER);
    commitBatch(group.createMemberInsertion(0, WRITTEN_KEYS));
    commitBatch(group.createMemberDeletion(0));
    if (ending == GroupEnding.CLOSED) {
      commitBatch(group.createGroupClosing(List.of(), WRITTEN_KEYS));
    }
    if (ending != GroupEnding.LEFT_OPEN) {
      commitBatch(group.createDeletion());
    }

    cluster.stopProcess(leaderId);
    cluster.getNetwork().blockTraffic((senderId, _) -> senderId.equals(leaderId));

    cluster.callUntilCached(READER, READ, new Request(2, 0));
    waitUntil(() -> cluster.getInstance(READER).getStats().join().suspendedResultCount() == 0);
    assertThat(cluster.call(READER, READ, WRITTEN)).isGreaterThan(staleRunIndex);
  }

  @Test
  void shardThatImportsAnOpenGroupBlocksItsDatabase() throws Exception {
    startCluster(Map.of());
    List<WriteIntent> groups =
        LongStream.range(2, 10)
            .mapToObj(id -> WriteIntent.create(id, 1, WriteIntent.SHARED))
            .toList();
    for (WriteIntent opened : groups) {
      commitBatch(opened.createGroupOpening());
      commitBatch(opened.createMemberInsertion(0, WRITTEN_KEYS));
    }

    cluster.resizeStore(2);
    cluster.reshardStore(WRITER, 2, Map.of());

    assertThat(
            groups.stream()
                .map(opened -> tryCommitBatch(opened.createMemberInsertion(1, WRITTEN_KEYS))))
        .contains(true, false);
    for (WriteIntent opened : groups) {
      var request = new Request(opened.sourceId(), WRITTEN.key);
      assertBlocked(request);
      commitBatch(opened.createGroupClosing(List.of(), WRITTEN_KEYS));
      cluster.callUntilCached(READER, READ, request);
    }
  }

  private void assertBlocked(Request request) {
    assertThat(cluster.call(READER, READ, request))
        .isNotEqualTo(cluster.call(READER, READ, request));
  }

  private void commitBatch(Batch batch) {
    assertThat(tryCommitBatch(batch)).isTrue();
  }

  private boolean tryCommitBatch(Batch batch) {
    return cluster.evaluate(WRITER, context -> context.getStore().commitAsync(batch).join());
  }
}
