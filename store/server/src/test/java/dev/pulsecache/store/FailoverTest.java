package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.COUNT_ROWS;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * With a lease that no test can wait out, a write after a failover proves that the wait ended
 * early.
 */
class FailoverTest {
  enum Fault {
    CRASH,
    HANDOVER,
    PARTITION
  }

  @TempDir Path directory;
  @AutoClose StoreCluster cluster;

  @ParameterizedTest
  @EnumSource
  void resultsSurviveAndWritesResumeWithoutWaitingForTheLease(Fault fault) {
    cluster = TestApplication.startCluster(directory, 1, TestApplication.LONG_LEASE);
    cluster.call(WRITER, INCREMENT, "kept");
    cluster.callUntilCached(READER, GET, "kept");
    cluster.callUntilCached(READER, GET, "changed");
    cluster.callUntilCached(READER, COUNT_ROWS, "kept");

    String leaderId = cluster.awaitLeaderId(0);
    switch (fault) {
      case CRASH -> cluster.stopProcess(leaderId);
      case HANDOVER -> cluster.getReplica(leaderId).drain().join();
      case PARTITION -> {
        cluster.getNetwork().isolateProcess(leaderId);
        cluster.call(READER, GET, "other"); // An idle holder would notice only at link_timeout.
      }
    }
    assertThat(cluster.call(WRITER, INCREMENT, "changed")).isOne();

    waitUntil(() -> cluster.getInstance(READER).getStats().join().migratedEntryCount() >= 2);
    assertThat(cluster.isCached(READER, GET, "kept")).isTrue();
    assertThat(cluster.isCached(READER, COUNT_ROWS, "kept")).isTrue();
    assertThat(cluster.call(READER, GET, "changed")).isOne();
    cluster.call(WRITER, INCREMENT, "kept");
    assertThat(cluster.call(READER, GET, "kept")).isEqualTo(2);
  }
}
