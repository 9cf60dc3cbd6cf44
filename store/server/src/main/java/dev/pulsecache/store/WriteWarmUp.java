package dev.pulsecache.store;

import static dev.pulsecache.store.WarmUpCluster.ADD;
import static dev.pulsecache.store.WarmUpCluster.ROWS;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.handler.Registration;
import java.time.Duration;

/**
 * Links and profiles the code of writes, probes and revocations in a service instance, before its
 * first invalidation needs it. Otherwise each level of the call graph loads about 40 classes and
 * deoptimizes as many methods while that write waits. See journal/hot-item-fan-out.md.
 */
public final class WriteWarmUp {
  /** More than the number of dependents from which an entry gets a guard. */
  static final int PAGE_COUNT = 576;

  static final int ROW_COUNT = 96;

  private static final int ROUND_COUNT = 4;
  private static final int HOT_ROW = -1;

  /** The process first has its own start to finish. */
  private static final Duration START_DELAY = Duration.ofSeconds(10);

  private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);

  private static final ReadEndpoint<Integer, Long> READ_ROW =
      ReadEndpoint.of("warm_up.read_row", Integer.class, Long.class);
  private static final ReadEndpoint<Integer, Integer> READ_PAGE =
      ReadEndpoint.of("warm_up.read_page", Integer.class, Integer.class);
  private static final WriteEndpoint<Integer, Long> INCREMENT_ROW =
      WriteEndpoint.of("warm_up.increment_row", Integer.class, Long.class);

  private WriteWarmUp() {}

  /** Like {@link LeaderWarmUp#startInBackground}, with the options of the instance. */
  public static Thread startInBackground(NodeOptions options) {
    return WarmUpCluster.startInBackground(
        "write", START_DELAY, options, cluster -> runRounds(cluster, ROUND_COUNT));
  }

  static void runRounds(WarmUpCluster cluster, int roundCount) throws InterruptedException {
    cluster.client().addEndpoint(new Registration<>(READ_ROW, WriteWarmUp::readRow, true));
    cluster.client().addEndpoint(new Registration<>(READ_PAGE, WriteWarmUp::readPage));
    cluster.client().addEndpoint(new Registration<>(INCREMENT_ROW, WriteWarmUp::incrementRow));
    for (int round = 0; round < roundCount; round++) {
      cluster.log().startNextTerm().join(); // Also executes the client's side of a failover.
      Thread.sleep(ROUND_INTERVAL);
      for (int page = 0; page < PAGE_COUNT; page++) {
        cluster.callEndpoint(READ_PAGE, page).join();
      }
      for (int row = 0; row < ROW_COUNT; row++) {
        cluster.callEndpoint(READ_ROW, row).join();
        var write = cluster.callEndpoint(INCREMENT_ROW, row == ROW_COUNT / 4 ? HOT_ROW : row);
        cluster.callEndpoint(READ_PAGE, PAGE_COUNT + row).join(); // Some of these are not saved.
        write.join();
      }
    }
  }

  /** Every second increment leaves the result unchanged, so probes get both answers. */
  private static long readRow(ReadContext context, int row) {
    return context.getStore().get(getKey(row)).orElseThrow() / 2;
  }

  /** The origin probes a key and invalidates a scan. */
  private static int readPage(ReadContext context, int page) {
    var _ = context.getStore().get(getKey(HOT_ROW));
    return context.getStore().scan(ROWS.getKey(page % ROW_COUNT)).size();
  }

  private static long incrementRow(WriteContext context, int row) {
    return context.getStore().update(getKey(row), ADD, 1L);
  }

  private static Key<Long> getKey(int row) {
    return ROWS.getKey(row, 0);
  }
}
