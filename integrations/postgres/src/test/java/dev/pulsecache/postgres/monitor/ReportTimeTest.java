package dev.pulsecache.postgres.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.postgres.generation.Generation;
import dev.pulsecache.postgres.generation.StoreLease;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.store.client.StoreClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Interleaves the steps of {@link SharedPoll} at random, without a database. */
final class ReportTimeTest {
  private static final int CONFIRMATION_COUNT = 150;

  /** Each poll reports its index in {@link #polls} as the remaining time of the lease. */
  private record RecordedPoll(long startNs, Session.Database database) {}

  private final List<RecordedPoll> polls = new ArrayList<>();

  @Test
  void followerDatesEveryReportBeforeItsPoll(@TempDir Path directory) throws InterruptedException {
    try (var cluster = new StoreCluster(directory, 1, Map.of("app", 1), Map.of(), _ -> {})) {
      var store = new StoreAccess(StoreClient.fromNode(cluster.getInstance("app-0")));
      StoreCluster.waitUntil(
          () -> store.createBackgroundStore().get(Generation.TABLE.getKey(1L)).isEmpty());
      List<SharedPoll> instances = Stream.generate(() -> new SharedPoll(store)).limit(3).toList();
      var lastDatabases = new Session.Database[instances.size()];
      var random = new Random(1);
      int confirmationCount = 0;
      for (int step = 1; step < 900 || confirmationCount < CONFIRMATION_COUNT; step++) {
        int index = random.nextInt(instances.size());
        SharedPoll instance = instances.get(index);
        switch (random.nextInt(3)) {
          case 0 ->
              lastDatabases[index] = recordPoll(instance, store, random.nextInt(10) == 0 ? 2 : 1);
          case 1 -> instance.publishPoll();
          default -> {
            var _ = instance.readReport();
          }
        }
        if (step % 300 == 0) {
          Thread.sleep(2 * DatabaseMonitor.POLL_INTERVAL_MS); // Permits a takeover.
        }
        SharedPoll.Poll confirmation = instance.findConfirmation();
        if (confirmation != null) {
          confirmationCount++;
          RecordedPoll poll = polls.get((int) confirmation.leaseRemainingMs());
          assertThat(confirmation.startNs()).as("step %d", step).isLessThan(poll.startNs);
          assertThat(lastDatabases[index]).as("step %d", step).isEqualTo(poll.database);
        }
      }
    }
  }

  private Session.Database recordPoll(SharedPoll instance, StoreAccess store, long serverId) {
    var database = new Session.Database(1, serverId, 1, 1, 1, /* isDetached= */ false, 1000);
    var session =
        new Session(
            database,
            Generation.INITIAL,
            new StoreLease.State(1, polls.size()),
            0,
            0,
            0,
            "app",
            "",
            List.of(),
            List.of(),
            /* isStandby= */ false,
            List.of(),
            null,
            false,
            null);
    polls.add(new RecordedPoll(store.getMonotonicNs(), database));
    instance.observeSession(session);
    instance.recordPoll("jdbc:postgresql:shop", session, polls.getLast().startNs);
    return database;
  }
}
