package dev.pulsecache.store.reshard;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.LeaderTerm;
import dev.pulsecache.store.backup.Restore;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.StoreClient;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.term.StoreContext;
import dev.pulsecache.transport.EpollLoop;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes what a command has left in a leader's layout: a {@link RangeMove}, or the marker of a
 * {@link Restore}. Each is repeated until it is done or the term has ended.
 */
public final class MoveDriver {
  private static final Logger logger = LoggerFactory.getLogger(MoveDriver.class);
  private static final long RETRY_DELAY_NS = 1_000_000_000;
  private static final long RESTORE_POLL_INTERVAL_NS = 250_000_000;

  public volatile ClusterConfig config;
  public volatile Consumer<RangeMove.Step> stepListener =
      step -> logger.info("The move has reached step {}", step);

  private final StoreContext context;
  private final NodeOptions options;
  private final String clientId;

  // Confined to the event loop.
  private @Nullable Thread thread;
  private long threadTermId; // A reference to the term would retain its rows.

  private int attemptCount;

  public MoveDriver(StoreContext context, NodeOptions options, String replicaId) {
    this.context = context;
    this.options = options;
    this.clientId = replicaId + "-move";
    this.config = context.config();
  }

  public void tick(@Nullable LeaderTerm term) {
    if (thread != null && !thread.isAlive()) {
      thread = null; // It refers to its task.
    }
    if (term == null || (thread != null && term.getTermId() == threadTermId)) {
      return;
    }
    ShardLayout layout = term.ownership.layout;
    PartitionRange range = layout.getMove();
    if (range != null) {
      int attemptNumber = ++attemptCount;
      startAttempt(term, "move", shards -> moveRange(term, range, attemptNumber, shards));
    } else if (layout.shardIndex > 0 && layout.getRestoreRow().value() != null) {
      startAttempt(term, "check of the restore", shards -> awaitRestore(term, shards));
    }
  }

  private void startAttempt(LeaderTerm term, String name, Consumer<List<ShardClient>> task) {
    threadTermId = term.getTermId();
    thread = Thread.ofPlatform().name("pulse-move").daemon().start(() -> runAttempt(name, task));
  }

  private void runAttempt(String name, Consumer<List<ShardClient>> task) {
    try (var loop = new EpollLoop("pulse-move-client");
        var client = ServiceNode.startClient(loop, config, clientId, options)) {
      task.accept(StoreClient.fromNode(client).listShardClients());
    } catch (RuntimeException e) {
      logger.warn(
          "The {} was interrupted, and the shard's leader will repeat it: {}", name, e.toString());
      LockSupport.parkNanos(RETRY_DELAY_NS);
    }
  }

  private void moveRange(
      LeaderTerm term, PartitionRange range, int attemptNumber, List<ShardClient> shards) {
    logger.info(
        "Moving partitions {} to {} to shard {}",
        range.start(),
        range.end() - 1,
        range.shardIndex());
    new RangeMove(context, term, range, shards, stepListener).runAttempt(attemptNumber);
  }

  private void awaitRestore(LeaderTerm term, List<ShardClient> shards) {
    ShardLayout layout = term.ownership.layout;
    while (!term.closed.isDone()
        && context.loop().submit(layout::getRestoreRow).join().value() != null) {
      Restore.removeLeftoverMarker(shards, layout.shardIndex);
      LockSupport.parkNanos(RESTORE_POLL_INTERVAL_NS);
    }
  }
}
