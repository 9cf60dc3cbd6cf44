package dev.pulsecache.store;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import dev.pulsecache.transport.Transport;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the leader of shard 0 whether it has the same initial shard count, and which partitions have
 * moved. A data directory knows both. A shard without data does not, and could report other shards'
 * keys as absent, so it serves only after this check.
 */
final class ShardCountCheck {
  private static final Logger logger = LoggerFactory.getLogger(ShardCountCheck.class);
  private static final long RETRY_DELAY_NS = 200_000_000;

  private final Transport transport;
  private final StoreConfig config;
  private final Consumer<List<PartitionRange>> onConfirmed;
  private final Map<ReplicaConfig, Link> links = new HashMap<>();
  private boolean isClosed;
  private boolean hasLoggedMismatch;

  ShardCountCheck(
      Transport transport, StoreConfig config, Consumer<List<PartitionRange>> onConfirmed) {
    this.transport = transport;
    this.config = config;
    this.onConfirmed = onConfirmed;
  }

  void startQueries() {
    config.shards().getFirst().replicas().forEach(this::queryReplica);
  }

  private void queryReplica(ReplicaConfig replica) {
    if (!isClosed) {
      var address =
          InetSocketAddress.createUnresolved(
              replica.linkAddress().host(), replica.linkAddress().port());
      Link link = transport.connect(address, replica.id(), new Query(replica));
      links.put(replica, link);
      sendQuery(link);
    }
  }

  /** A leader with the same count answers this empty write with its map. */
  private void sendQuery(Link link) {
    if (link.isOpen()) {
      var call =
          new CallKey(new Shard(0, config.initialShardCount()).getWriteEndpoint(), new byte[0]);
      link.send(new Frame.Request(1, RequestKind.WRITE, call, RETRY_DELAY_NS, null));
    }
  }

  void close() {
    isClosed = true;
    links.values().forEach(link -> link.close("the shard count check has ended"));
  }

  private final class Query implements LinkListener {
    private final ReplicaConfig replica;

    Query(ReplicaConfig replica) {
      this.replica = replica;
    }

    @Override
    public void onFrame(Frame frame) {
      if (!(frame instanceof Frame.Response response)) {
        return;
      }
      if (response.status() == Status.WRONG_SHARD) {
        close();
        onConfirmed.accept(PartitionRange.decodeList(response.body()));
        return;
      }
      if (response.status() != Status.UNKNOWN_ENDPOINT) {
        Link link = requireNonNull(links.get(replica));
        transport.getLoop().schedule(() -> sendQuery(link), RETRY_DELAY_NS);
        return;
      }
      if (!hasLoggedMismatch) {
        hasLoggedMismatch = true;
        logger.error(
            "store.initial_shards, by default the shard count, is {}, but {} has another",
            config.initialShardCount(),
            replica.id());
      }
      links.values().forEach(link -> link.close("the shard counts differ"));
    }

    @Override
    public void onClosed(String reason) {
      if (!isClosed) {
        transport.getLoop().schedule(() -> queryReplica(replica), RETRY_DELAY_NS);
      }
    }
  }
}
