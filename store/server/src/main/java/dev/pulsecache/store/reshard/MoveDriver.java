package dev.pulsecache.store.reshard;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.LeaderTerm;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.StoreClient;
import dev.pulsecache.store.term.StoreContext;
import dev.pulsecache.transport.EpollLoop;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a leader's {@link RangeMove} until it has finished or the term has ended. */
public final class MoveDriver {
  private static final Logger logger = LoggerFactory.getLogger(MoveDriver.class);
  private static final long RETRY_DELAY_NS = 1_000_000_000;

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
    PartitionRange range = term.ownership.layout.getMove();
    if (range != null) {
      int attemptNumber = ++attemptCount;
      threadTermId = term.getTermId();
      thread =
          Thread.ofPlatform()
              .name("pulse-move")
              .daemon()
              .start(() -> runAttempt(term, range, attemptNumber));
    }
  }

  private void runAttempt(LeaderTerm term, PartitionRange range, int attemptNumber) {
    logger.info(
        "Moving partitions {} to {} to shard {}",
        range.start(),
        range.end() - 1,
        range.shardIndex());
    try (var loop = new EpollLoop("pulse-move-client");
        var client = ServiceNode.startClient(loop, config, clientId, options)) {
      new RangeMove(
              context, term, range, StoreClient.fromNode(client).listShardClients(), stepListener)
          .runAttempt(attemptNumber);
    } catch (RuntimeException e) {
      logger.warn(
          "The move was interrupted, and the shard's leader will repeat it: {}", e.toString());
      LockSupport.parkNanos(RETRY_DELAY_NS);
    }
  }
}
