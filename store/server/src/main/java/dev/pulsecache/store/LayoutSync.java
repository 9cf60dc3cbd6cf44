package dev.pulsecache.store;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.transport.Transport;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a shard's layout consistent with those of the other shards. Event loop only.
 *
 * <ul>
 *   <li>A leader whose shard has no store id adopts the id, the map and the partition part counts
 *       of the others. An empty shard could claim their partitions, so it serves only afterwards.
 *       If no shard has an id, shard 0 generates one.
 *   <li>Each starting replica of shard 0 fetches the other layouts, and every other replica that of
 *       shard 0. It does not lead while one shows that its data is of another store, or outdated.
 *   <li>Shard 0 decides the partition part count of a new table.
 * </ul>
 */
final class LayoutSync {
  private static final Logger logger = LoggerFactory.getLogger(LayoutSync.class);

  private final Transport transport;
  private final Shard shard;
  private final Map<Integer, LayoutQuery> queries = new HashMap<>();
  private final Map<Integer, ShardLayout> peerLayouts = new TreeMap<>();
  private final Map<String, Integer> requestedPartCounts = new TreeMap<>();
  private StoreConfig config;
  private Runnable changeListener = () -> {};

  /** The shard's rows while this replica is elected, and otherwise null. */
  private @Nullable RowTable rows;

  private @Nullable LeaderTerm term;
  private volatile boolean hasConflict;

  LayoutSync(Transport transport, Shard shard, StoreConfig config) {
    this.transport = transport;
    this.shard = shard;
    this.config = config;
  }

  /** {@code listener} runs whenever the result of {@link #mayServe} may have changed. */
  void start(Runnable listener) {
    changeListener = listener;
    listPeerIndexes(shard.getIndex() == 0).forEach(this::startQuery);
  }

  void updateConfig(StoreConfig next) {
    config = next;
    List<Integer> indexes = List.copyOf(queries.keySet());
    closeQueries();
    peerLayouts.keySet().removeIf(index -> index >= next.shards().size());
    indexes.forEach(this::startQuery);
    changeListener.run();
  }

  void beginLeadership(RowTable currentRows) {
    rows = currentRows;
    if (ShardLayout.readStoreId(currentRows) == 0) {
      peerLayouts.clear(); // An adoption needs current layouts.
    }
  }

  void endLeadership() {
    rows = null;
    term = null;
    hasConflict = false;
    requestedPartCounts.clear();
  }

  /** Returns whether the elected replica may serve, and starts the queries that it lacks. */
  boolean mayServe() {
    ShardLayout own = readOwnLayout();
    List<ShardLayout> conflicts = peerLayouts.values().stream().filter(this::isInConflict).toList();
    if (!conflicts.isEmpty() && !hasConflict) {
      logger.error(
          "{} does not serve: its data and that of shard {} are of different stores, or its data is from before a reshard",
          shard,
          conflicts.getFirst().shardIndex);
    }
    hasConflict = !conflicts.isEmpty();
    conflicts.forEach(peer -> startQuery(peer.shardIndex));
    List<Integer> missingIndexes = own.getStoreId() == 0 ? listMissingIndexes() : List.of();
    missingIndexes.forEach(this::startQuery);
    return !hasConflict && (missingIndexes.isEmpty() || !requireNonNull(rows).isEmpty());
  }

  /** Thread-safe. */
  boolean hasConflict() {
    return hasConflict;
  }

  /** Call it when {@code current} starts, and after each later change. */
  void updateTerm(LeaderTerm current) {
    term = current;
    ShardLayout own = current.ownership.layout;
    if (own.getStoreId() == 0 && listMissingIndexes().isEmpty()) {
      current.adoptRows(createAdoptedRows(own));
      for (ShardLayout peer : peerLayouts.values()) {
        if (peer.shardIndex == 0 || (shard.getIndex() == 0 && peer.ownsPartitions())) {
          peer.getPartCounts().forEach(current.ownership::recordPartCount);
        }
      }
    }
  }

  /**
   * Makes the shard record the count that shard 0 has, which is {@code partCount} if it has none.
   */
  void requestPartCount(String table, int partCount) {
    if (shard.getIndex() == 0) {
      requireNonNull(term).ownership.recordPartCount(table, partCount);
    } else {
      requestedPartCounts.putIfAbsent(table, partCount);
      startQuery(0);
    }
  }

  /** Returns the answer to another shard's {@link LayoutQuery}, which holds only committed rows. */
  WriteReply answerQuery(byte[] argument) {
    if (rows == null) {
      return WriteReply.createError(Status.NOT_LEADER, "");
    }
    ShardLayout request;
    try {
      request = ShardLayout.fromRows(shard, KeyValue.decodeList(argument));
    } catch (RuntimeException e) {
      return WriteReply.createError(Status.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    if (term != null && request.getStoreId() == ShardLayout.readStoreId(rows)) {
      request.getPartCounts().forEach(term.ownership::recordPartCount);
    }
    return new WriteReply(Status.OK, KeyValue.encodeList(ShardLayout.listRows(rows)));
  }

  void closeQueries() {
    queries.values().forEach(LayoutQuery::close);
    queries.clear();
  }

  private ShardLayout readOwnLayout() {
    return ShardLayout.fromRows(shard, ShardLayout.listRows(requireNonNull(rows)));
  }

  private Stream<Integer> listPeerIndexes(boolean includesAll) {
    return IntStream.range(0, includesAll ? config.shards().size() : 1)
        .filter(index -> index != shard.getIndex())
        .boxed();
  }

  /** Returns the shards whose layouts an adoption still needs. */
  private List<Integer> listMissingIndexes() {
    ShardLayout first = peerLayouts.get(0);
    return listPeerIndexes(shard.getIndex() == 0 || (first != null && first.mayHaveMovedRows()))
        .filter(index -> !peerLayouts.containsKey(index))
        .toList();
  }

  private boolean isInConflict(ShardLayout peer) {
    if (rows == null) {
      return false;
    }
    if (rows.isEmpty()) {
      return peerLayouts.values().stream().anyMatch(peer::isOfOtherStore);
    }
    ShardLayout own = readOwnLayout();
    if (own.isOfOtherStore(peer)) {
      return peer.shardIndex == 0 || own.getMap().listOwners().contains(peer.shardIndex);
    }
    // A shard logs a release before any other learns of it, and an import before its release.
    PartitionMap known =
        own.getMap()
            .mergeRanges(
                own.getImportsBySource().values().stream().map(ShardLayout.Import::range).toList());
    return known.getOwnershipHash(own.shardIndex)
            != known.mergeRanges(peer.getMap().getRanges()).getOwnershipHash(own.shardIndex)
        || peer.getMap().getRanges().stream()
            .anyMatch(range -> range.shardIndex() == own.shardIndex && known.isOutdatedBy(range));
  }

  private List<KeyValue> createAdoptedRows(ShardLayout own) {
    Collection<ShardLayout> peers = peerLayouts.values();
    long storeId =
        peers.stream()
            .mapToLong(ShardLayout::getStoreId)
            .filter(id -> id != 0)
            .findFirst()
            .orElseGet(() -> new SecureRandom().nextLong() | 1);
    List<KeyValue> adopted = new ArrayList<>(List.of(ShardLayout.createIdentityRow(storeId)));
    if (!requireNonNull(rows).isEmpty()
        || peers.stream().noneMatch(ShardLayout::mayHaveMovedRows)) {
      return adopted;
    }
    PartitionMap map = own.getMap();
    for (ShardLayout peer : peers) {
      map = map.mergeRanges(peer.getMap().getRanges());
      ShardLayout.Import pending = peer.getImportsBySource().get(own.shardIndex);
      if (pending != null) { // The lost shard may have released the range, so the move is finished.
        map = map.mergeRanges(List.of(pending.range()));
        adopted.add(ShardLayout.createMoveRow(pending.range()));
      }
    }
    adopted.add(ShardLayout.createMapRow(map));
    return adopted;
  }

  private void startQuery(int index) {
    if (!queries.containsKey(index) && index < config.shards().size()) {
      var query =
          new LayoutQuery(
              transport,
              new Shard(index, config.initialShardCount()),
              config.shards().get(index).replicas(),
              this::createRequestRows,
              this::handleLayout);
      queries.put(index, query);
      query.start();
    }
  }

  private List<KeyValue> createRequestRows() {
    List<KeyValue> request = new ArrayList<>();
    request.add(
        ShardLayout.createIdentityRow(term == null ? 0 : term.ownership.layout.getStoreId()));
    requestedPartCounts.forEach(
        (table, count) -> request.add(ShardLayout.createTableRow(table, count)));
    return request;
  }

  private void handleLayout(ShardLayout peer) {
    if (peer.shardIndex == 0 && peer.getStoreId() == 0) {
      return;
    }
    peerLayouts.put(peer.shardIndex, peer);
    if (!isInConflict(peer)) {
      if (peer.shardIndex == 0 && term != null) {
        peer.getPartCounts().forEach(term.ownership::recordPartCount);
        requestedPartCounts.keySet().removeAll(peer.getPartCounts().keySet());
      }
      if (peer.shardIndex != 0 || requestedPartCounts.isEmpty()) {
        requireNonNull(queries.remove(peer.shardIndex)).close();
      }
    }
    changeListener.run();
  }
}
