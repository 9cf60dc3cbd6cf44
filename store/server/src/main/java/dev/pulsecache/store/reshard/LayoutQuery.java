package dev.pulsecache.store.reshard;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.transport.FieldCodec;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import dev.pulsecache.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the layout of another shard from whichever of its replicas leads, repeatedly until it is
 * closed. Event loop only.
 */
final class LayoutQuery {
  private static final Logger logger = LoggerFactory.getLogger(LayoutQuery.class);
  private static final long MIN_RETRY_DELAY_NS = 2_000_000;
  private static final long MAX_RETRY_DELAY_NS = 200_000_000;

  /** A link without an answer for this long is replaced, because its host may have vanished. */
  private static final long ANSWER_TIMEOUT_NS = 10_000_000_000L;

  /** It is no layout key, so a replica of {@link ClusterVersion#V1} ignores its row. */
  private static final byte[] INITIAL_VERSION_KEY =
      "pulse.initial-version\0".getBytes(StandardCharsets.US_ASCII);

  private final Transport transport;
  private final Shard shard;
  private final Supplier<List<KeyValue>> requestRows;
  private final Consumer<ShardLayout> layoutListener;
  private final Runnable unconfirmedListener;
  private final List<ReplicaQuery> queries;
  private ClusterVersion initialVersion = ClusterVersion.OLDEST;
  private boolean isClosed;
  private boolean hasLoggedMismatch;

  LayoutQuery(
      Transport transport,
      Shard shard,
      List<ReplicaConfig> replicas,
      Supplier<List<KeyValue>> requestRows,
      Consumer<ShardLayout> layoutListener,
      Runnable unconfirmedListener) {
    this.unconfirmedListener = unconfirmedListener;
    this.transport = transport;
    this.shard = shard;
    this.requestRows = requestRows;
    this.layoutListener = layoutListener;
    this.queries = replicas.stream().map(ReplicaQuery::new).toList();
  }

  /** Returns the row of an empty shard's answer that names what all its replicas support. */
  static KeyValue createInitialVersionRow(ClusterVersion version) {
    return new KeyValue(
        INITIAL_VERSION_KEY,
        FieldCodec.encodeMessage(output -> output.writeInt(version.getNumber())));
  }

  private static ClusterVersion readInitialVersion(List<KeyValue> rows) {
    for (KeyValue row : rows) {
      if (Arrays.equals(row.key(), INITIAL_VERSION_KEY) && row.value() != null) {
        return ClusterVersion.findCommonVersion(
            FieldCodec.decodeMessage(row.value(), ByteBuf::readInt));
      }
    }
    return ClusterVersion.OLDEST;
  }

  /** Returns the latest version at which a new store may start, according to the last answer. */
  ClusterVersion getInitialVersion() {
    return initialVersion;
  }

  void start() {
    queries.forEach(ReplicaQuery::sendRequest);
  }

  /** Returns whether a majority of the replicas have no leader, and logs whose layouts match. */
  boolean hasUnconfirmedMajority(Predicate<ShardLayout> filter) {
    return queries.stream()
            .filter(
                query -> query.unconfirmedLayout != null && filter.test(query.unconfirmedLayout))
            .count()
        > queries.size() / 2;
  }

  void close() {
    isClosed = true;
    queries.forEach(query -> query.closeLink("the layout query has ended"));
  }

  private final class ReplicaQuery implements LinkListener {
    private final ReplicaConfig replica;
    private @Nullable Link link;
    private IoLoop.@Nullable Timer timer;
    private @Nullable ShardLayout unconfirmedLayout;
    private long retryDelayNs;

    ReplicaQuery(ReplicaConfig replica) {
      this.replica = replica;
    }

    void sendRequest() {
      if (isClosed) {
        return;
      }
      setTimer(() -> closeLink("the layout query has timed out"), ANSWER_TIMEOUT_NS);
      if (link == null || !link.isOpen()) {
        Address address = replica.linkAddress();
        link =
            transport.connect(
                InetSocketAddress.createUnresolved(address.host(), address.port()),
                replica.id(),
                this);
      }
      var call = new CallKey(shard.getLayoutEndpoint(), KeyValue.encodeList(requestRows.get()));
      link.send(new Frame.Request(1, RequestKind.WRITE, call, ANSWER_TIMEOUT_NS, null));
    }

    void closeLink(String reason) {
      if (link != null) {
        link.close(reason);
      }
    }

    private void setTimer(Runnable task, long delayNs) {
      if (timer != null) {
        timer.cancel();
      }
      timer = isClosed ? null : transport.getLoop().schedule(task, delayNs);
    }

    @Override
    public void onFrame(Frame frame) {
      if (isClosed || !(frame instanceof Frame.Response response)) {
        return;
      }
      retryDelayNs = Math.clamp(2 * retryDelayNs, MIN_RETRY_DELAY_NS, MAX_RETRY_DELAY_NS);
      setTimer(
          this::sendRequest, response.status() == Status.OK ? retryDelayNs : MAX_RETRY_DELAY_NS);
      unconfirmedLayout = null;
      if (response.status() == Status.OK) {
        List<KeyValue> rows = KeyValue.decodeList(response.body());
        initialVersion = readInitialVersion(rows);
        layoutListener.accept(ShardLayout.fromRows(shard, rows));
      } else if (response.status() == Status.NOT_LEADER && response.body().length > 0) {
        unconfirmedLayout = ShardLayout.fromRows(shard, KeyValue.decodeList(response.body()));
        unconfirmedListener.run();
      } else if (response.status() == Status.UNKNOWN_ENDPOINT) {
        logMismatch();
      }
    }

    private void logMismatch() {
      if (!hasLoggedMismatch) {
        hasLoggedMismatch = true;
        logger.warn(
            "{} does not answer for {}: it has another store.initial_shards, by default the shard count",
            replica.id(),
            shard);
      }
    }

    @Override
    public void onClosed(String reason) {
      unconfirmedLayout = null;
      setTimer(this::sendRequest, MAX_RETRY_DELAY_NS);
    }
  }
}
