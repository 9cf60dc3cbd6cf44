package dev.pulsecache.store.reshard;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.store.LeaderTerm;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.state.PartCountEvidence;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.WriteReply;
import dev.pulsecache.transport.Transport;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a shard's layout consistent with those of the other shards. Event loop only.
 *
 * <ul>
 *   <li>A leader whose shard has no store id adopts the id, the map, the partition part counts and
 *       the {@link PartCountEvidence} of the others. An empty shard could claim their partitions,
 *       so it serves only afterwards. If no shard has an id, shard 0 generates one. If all are
 *       empty, it first raises the cluster version to the latest that every replica supports.
 *   <li>Each starting replica of shard 0 fetches the other layouts, and every other replica that of
 *       shard 0. It does not lead while one shows that its data is of another store, or outdated.
 *   <li>Only the other shards can tell that a shard's disks are from before a reshard. In a
 *       resharded store, a shard that may have lost entries therefore serves only after all have
 *       answered, through their leader or two replicas.
 *   <li>Shard 0 decides the partition part count of a new table.
 * </ul>
 */
public final class LayoutSync {
  private static final Logger logger = LoggerFactory.getLogger(LayoutSync.class);

  private final Transport transport;
  private final Shard shard;
  private final Map<Integer, LayoutQuery> queries = new HashMap<>();
  private final Map<Integer, ShardLayout> peerLayouts = new TreeMap<>();
  private final Map<Integer, ClusterVersion> initialVersions = new HashMap<>();
  private final Map<String, Integer> requestedPartCounts = new TreeMap<>();

  /** The shards that have answered since this replica was elected. */
  private final Set<Integer> answeredIndexes = new HashSet<>();

  private StoreConfig config;
  private Supplier<ClusterVersion> supportedVersion = () -> ClusterVersion.OLDEST;
  private Runnable changeListener = () -> {};

  /** The shard's rows while this replica is elected, and otherwise null. */
  private @Nullable RowTable rows;

  private @Nullable LeaderTerm term;

  /** That of this shard's own rows. Empty if it has an id, and null while it is being computed. */
  private @Nullable Map<String, PartCountEvidence> ownEvidence;

  private volatile boolean hasConflict;
  private volatile boolean isAwaitingPeers;

  public LayoutSync(Transport transport, Shard shard, StoreConfig config) {
    this.transport = transport;
    this.shard = shard;
    this.config = config;
  }

  /** {@code listener} runs whenever the result of {@link #mayServe} may have changed. */
  public void start(Supplier<ClusterVersion> supportedByShard, Runnable listener) {
    supportedVersion = supportedByShard;
    changeListener = listener;
    listPeerIndexes(shard.getIndex() == 0).forEach(this::startQuery);
  }

  public void updateConfig(StoreConfig next) {
    config = next;
    List<Integer> indexes = List.copyOf(queries.keySet());
    closeQueries();
    peerLayouts.keySet().removeIf(index -> index >= next.shards().size());
    indexes.forEach(this::startQuery);
    changeListener.run();
  }

  public void beginLeadership(RowTable currentRows) {
    rows = currentRows;
    answeredIndexes.clear();
    ownEvidence = Map.of();
    ShardLayout own = readOwnLayout();
    if (own.getStoreId() == 0) {
      peerLayouts.clear(); // An adoption needs current layouts.
      if (!currentRows.isEmpty() && !own.getMap().isOwnedByFirstShard()) {
        ownEvidence = null;
        Thread.ofVirtual().name("pulse-upgrade").start(() -> computeEvidence(own, currentRows));
      }
    }
  }

  private void computeEvidence(ShardLayout own, RowTable scannedRows) {
    Map<String, PartCountEvidence> evidence = PartCountEvidence.scanRows(own, scannedRows);
    transport
        .getLoop()
        .execute(
            () -> {
              ownEvidence = evidence;
              changeListener.run();
            });
  }

  public void endLeadership() {
    rows = null;
    term = null;
    hasConflict = false;
    isAwaitingPeers = false;
    requestedPartCounts.clear();
  }

  /**
   * Returns whether the elected replica may serve, and starts the queries that it lacks.
   *
   * @param mayHaveLostEntries whether no term has served since two replicas restarted together
   */
  public boolean mayServe(boolean mayHaveLostEntries) {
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
    if (requireNonNull(rows).isEmpty()) {
      return !hasConflict && missingIndexes.isEmpty();
    }
    boolean needsAnswers =
        mayHaveLostEntries && (config.mayBeResharded() || own.mayHaveMovedRows());
    List<Integer> silentIndexes =
        listPeerIndexes(true).filter(index -> !answeredIndexes.contains(index)).toList();
    if (needsAnswers || own.getStoreId() == 0) {
      silentIndexes.forEach(this::startQuery);
    }
    List<Integer> awaitedIndexes =
        silentIndexes.stream()
            .filter(index -> needsAnswers && !isConfirmedWithoutLeader(index))
            .toList();
    if (!awaitedIndexes.isEmpty() && !isAwaitingPeers) {
      logger.info(
          "{} serves once the shards {} have confirmed its partitions", shard, awaitedIndexes);
    }
    isAwaitingPeers = !awaitedIndexes.isEmpty();
    return !hasConflict && !isAwaitingPeers;
  }

  /** Any two logs of a shard hold every move that it has committed. An empty one proves nothing. */
  private boolean isConfirmedWithoutLeader(int index) {
    return requireNonNull(queries.get(index))
        .hasUnconfirmedMajority(peer -> peer.getStoreId() != 0 && !isInConflict(peer));
  }

  /** Thread-safe. */
  public boolean isAwaitingPeers() {
    return isAwaitingPeers;
  }

  /** Thread-safe. */
  public boolean hasConflict() {
    return hasConflict;
  }

  /** Call it when {@code current} starts, and after each later change. */
  public void updateTerm(LeaderTerm current) {
    term = current;
    ShardLayout own = current.ownership.layout;
    if (own.getStoreId() == 0 && ownEvidence != null && listMissingIndexes().isEmpty()) {
      if (shard.getIndex() == 0 && requireNonNull(rows).isEmpty()) {
        transport.raiseClusterVersion(findInitialVersion());
      }
      current.adoptRows(createAdoptedRows(own));
      for (ShardLayout peer : peerLayouts.values()) {
        if (peer.shardIndex == 0 || (shard.getIndex() == 0 && peer.ownsPartitions())) {
          peer.getPartCounts().forEach(current.ownership::recordPartCount);
        }
      }
    }
  }

  private ClusterVersion findInitialVersion() {
    return Stream.concat(
            Stream.of(supportedVersion.get()), listPeerIndexes(true).map(initialVersions::get))
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  /**
   * Makes the shard record the count that shard 0 has, which is {@code partCount} if it has none.
   */
  public void requestPartCount(String table, int partCount) {
    if (shard.getIndex() == 0) {
      requireNonNull(term).ownership.recordPartCount(table, partCount);
    } else {
      requestedPartCounts.putIfAbsent(table, partCount);
      startQuery(0);
    }
  }

  /** Returns the answer to another shard's {@link LayoutQuery}, which holds only committed rows. */
  public WriteReply answerQuery(byte[] argument) {
    if (rows == null || ownEvidence == null) {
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
    List<KeyValue> answer = new ArrayList<>(ShardLayout.listRows(rows));
    if (ShardLayout.readStoreId(rows) == 0) {
      answer.addAll(createEvidenceRows(List.of()));
    }
    if (rows.isEmpty()) {
      answer.add(LayoutQuery.createInitialVersionRow(supportedVersion.get()));
    }
    return new WriteReply(Status.OK, KeyValue.encodeList(answer));
  }

  public void closeQueries() {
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
        .filter(index -> !peerLayouts.containsKey(index) || lacksId(peerLayouts.get(index)))
        .toList();
  }

  /** Returns whether {@code peer} is a shard 0 that has yet to adopt or generate the id. */
  private static boolean lacksId(ShardLayout peer) {
    return peer.shardIndex == 0 && peer.getStoreId() == 0;
  }

  private List<KeyValue> createEvidenceRows(Collection<ShardLayout> peers) {
    Map<String, PartCountEvidence> merged = new TreeMap<>();
    Stream.concat(
            Stream.of(requireNonNull(ownEvidence)),
            peers.stream().map(ShardLayout::getEvidenceByTable))
        .flatMap(evidenceByTable -> evidenceByTable.entrySet().stream())
        .forEach(
            entry ->
                merged
                    .computeIfAbsent(entry.getKey(), _ -> new PartCountEvidence())
                    .addEvidence(entry.getValue()));
    return merged.entrySet().stream()
        .map(entry -> ShardLayout.createEvidenceRow(entry.getKey(), entry.getValue()))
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
                own.getImportsBySource().entrySet().stream()
                    .filter(
                        entry -> mayBeUnfinished(entry.getKey(), entry.getValue().range(), peer))
                    .map(entry -> entry.getValue().range())
                    .toList());
    List<PartitionRange> foreignRanges =
        peer.getMap().getRanges().stream()
            .filter(range -> range.shardIndex() != own.shardIndex)
            .toList();
    return own.getMap().getOwnershipHash(own.shardIndex)
            != own.getMap().mergeRanges(foreignRanges).getOwnershipHash(own.shardIndex)
        || peer.getMap().getRanges().stream()
            .anyMatch(range -> range.shardIndex() == own.shardIndex && known.isOutdatedBy(range));
  }

  /** A source ends its move, or is removed, only after the destination has logged its ownership. */
  private boolean mayBeUnfinished(int sourceIndex, PartitionRange move, ShardLayout peer) {
    return peer.shardIndex == sourceIndex
        ? move.equals(peer.getMove())
        : sourceIndex < config.shards().size();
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
    adopted.addAll(createEvidenceRows(peers));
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
              this::handleLayout,
              () -> {
                if (isAwaitingPeers) {
                  changeListener.run();
                }
              });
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
    answeredIndexes.add(peer.shardIndex);
    peerLayouts.put(peer.shardIndex, peer);
    initialVersions.put(
        peer.shardIndex, requireNonNull(queries.get(peer.shardIndex)).getInitialVersion());
    if (!lacksId(peer) && !isInConflict(peer)) {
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
