package dev.pulsecache.store.warmup;

import static dev.pulsecache.store.warmup.WarmUpCluster.ADD;
import static dev.pulsecache.store.warmup.WarmUpCluster.ROWS;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.handler.EndpointBinding;

/**
 * Links the code of writes, probes, revocations and a failover before a service instance serves.
 * Otherwise each level of the call graph loads about 40 classes while its first write waits. It
 * executes too little to occupy the compilers, which a cold process cannot spare. See
 * journal/hot-item-fan-out.md.
 */
public final class WriteWarmUp {
  private static final int ROW_COUNT = 4;
  private static final int TERM_COUNT = 2;
  private static final int SHARED_ROW = -1;

  private static final ReadEndpoint<Integer, Long> READ_ROW =
      ReadEndpoint.of("warm_up.read_row", Integer.class, Long.class);
  private static final ReadEndpoint<Integer, Integer> READ_PAGE =
      ReadEndpoint.of("warm_up.read_page", Integer.class, Integer.class);
  private static final WriteEndpoint<Integer, Long> INCREMENT_ROW =
      WriteEndpoint.of("warm_up.increment_row", Integer.class, Long.class);

  private WriteWarmUp() {}

  /** Blocks until it is done. Takes the options of the instance, for its TLS settings and clock. */
  public static void linkCode(NodeOptions options) {
    WarmUpCluster.runAndLog("write", options, WriteWarmUp::runTerms);
  }

  static void runTerms(WarmUpCluster cluster) {
    cluster.client().addEndpoint(new EndpointBinding<>(READ_ROW, WriteWarmUp::readRow, true));
    cluster.client().addEndpoint(new EndpointBinding<>(READ_PAGE, WriteWarmUp::readPage));
    cluster.client().addEndpoint(new EndpointBinding<>(INCREMENT_ROW, WriteWarmUp::incrementRow));
    for (int term = 0; term < TERM_COUNT; term++) {
      cluster.log().startNextTerm().join();
      for (int page = 0; page < ROW_COUNT; page++) {
        cluster.callEndpoint(READ_PAGE, page).join();
      }
      for (int row = 0; row < ROW_COUNT; row++) {
        cluster.callEndpoint(READ_ROW, row).join();
        var write = cluster.callEndpoint(INCREMENT_ROW, row == 1 ? SHARED_ROW : row);
        cluster.callEndpoint(READ_PAGE, ROW_COUNT + row).join(); // Some of these are not saved.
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
    var _ = context.getStore().get(getKey(SHARED_ROW));
    return context.getStore().scan(ROWS.getKey(page % ROW_COUNT)).size();
  }

  private static long incrementRow(WriteContext context, int row) {
    return context.getStore().update(getKey(row), ADD, 1L);
  }

  private static Key<Long> getKey(int row) {
    return ROWS.getKey(row, 0);
  }
}
