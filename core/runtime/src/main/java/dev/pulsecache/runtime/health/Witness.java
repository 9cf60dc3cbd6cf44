package dev.pulsecache.runtime.health;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.Peer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Another instance of this entry service, and its latest status. Event loop only. */
final class Witness {
  /** With this instance. A sample with equal parts of every zone has the same majorities. */
  private static final int MAX_COUNT = 9;

  enum State {
    /** The first query is outstanding. */
    UNKNOWN,
    ANSWERING,
    /** A query has been outstanding for too long. */
    SILENT,
    /** The link has failed, so the process is down or something rejects its packets. */
    DISCONNECTED
  }

  private final Peer peer;
  private State state = State.UNKNOWN;
  private @Nullable Long queryNs;

  /** Null if the witness runs a release without that endpoint. */
  private @Nullable GatewayStatus status;

  private Witness(Peer peer) {
    this.peer = peer;
  }

  /** Chooses among {@code instances}, which include this one if its id is listed. */
  static List<Witness> selectWitnesses(List<Peer> instances, String ownId) {
    Map<@Nullable String, List<Peer>> peersByZone = new LinkedHashMap<>();
    instances.forEach(
        peer -> peersByZone.computeIfAbsent(peer.getZone(), _ -> new ArrayList<>()).add(peer));
    List<Witness> witnesses = new ArrayList<>();
    for (List<Peer> peers : peersByZone.values()) {
      int ownIndex = peers.stream().map(Peer::toString).toList().indexOf(ownId);
      int firstIndex = ownIndex >= 0 ? ownIndex : ownId.hashCode() & 0xffff;
      int count = Math.min(peers.size(), Math.max(1, MAX_COUNT / peersByZone.size()));
      for (int offset = ownIndex >= 0 ? 1 : 0; offset < count; offset++) {
        witnesses.add(new Witness(peers.get((firstIndex + offset) % peers.size())));
      }
    }
    // The first established one is replayed, and each zone has other tenants.
    Collections.rotate(witnesses, ownId.hashCode());
    return witnesses;
  }

  State getState() {
    return state;
  }

  /** Returns the latest status while the witness answers. */
  @Nullable GatewayStatus getStatus() {
    return state == State.ANSWERING ? status : null;
  }

  /** Returns whether a query has been outstanding for less than {@code timeoutNs}. */
  boolean isAwaited(long timeoutNs, long nowNs) {
    return queryNs != null && nowNs - queryNs < timeoutNs;
  }

  /** Asks for the status with {@code readCount} recent reads, unless a query is outstanding. */
  void sendQuery(int readCount, long nowNs) {
    if (queryNs == null) {
      queryNs = nowNs;
    } else if (!isAwaited(StoreReach.UNREACHABLE_ROUND_TRIP_NS, nowNs)) {
      state = State.SILENT;
    }
    peer.sendProbe(GatewayStatus.createQuery(readCount), this::handleOutcome);
  }

  private void handleOutcome(Outcome outcome) {
    queryNs = null;
    state = outcome.status() == Status.UNAVAILABLE ? State.DISCONNECTED : State.ANSWERING;
    status = outcome.status() == Status.OK ? GatewayStatus.decode(outcome.body()) : null;
  }
}
