package dev.pulsecache.postgres.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.store.client.ReservedTables;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets one instance poll a database for all instances with an equivalent pool. Thread-safe.
 *
 * <p>The <em>poller</em> writes the result of each poll to a row of the store. A <em>follower</em>
 * reads that row in place of its own poll, but only while the row is recent and shows the state
 * that its own last poll showed. In every other case it polls by itself, so safety needs no single
 * poller.
 *
 * <p>No clocks are compared. Each write increments the row's sequence number by compare-and-set,
 * and reports a poll that began after the previous write had applied. So if a read that began at
 * time t returned number n, the poll of every number from n + 2 on began after t.
 */
final class SharedPoll {
  private static final Table<Report> TABLE =
      ReservedTables.declareTable(
          Table.of("pulse.postgres_polls", Report.class).withPartitionParts(1));

  /** A row that is unchanged for two further reads has lost its poller. */
  private static final long TAKEOVER_DELAY_NS =
      TimeUnit.MILLISECONDS.toNanos(2 * DatabaseMonitor.POLL_INTERVAL_MS - 50);

  /** Covers a takeover, and leaves time for an own poll before the results are dropped. */
  private static final long MAX_CONFIRMATION_AGE_NS = TimeUnit.MILLISECONDS.toNanos(1400);

  /** What a poll showed, apart from the values that change with time. */
  record State(Session.Database database, long leaseHolder, boolean isCacheable) {}

  /**
   * The row.
   *
   * @param state null if the poll failed, or showed a state that each instance must handle
   * @param isTakeover whether the write only changed the poller, and repeats the previous state
   */
  record Report(
      long sequence,
      long pollerId,
      @Nullable State state,
      long leaseRemainingMs,
      boolean isTakeover) {}

  /** A poll that began at or after {@code startNs}. */
  record Poll(State state, long leaseRemainingMs, long startNs) {}

  /** What can change in one instance alone: the server, role and settings of its pool. */
  record PoolState(long startId, String loginRole, String settings) {
    static PoolState fromSession(Session session) {
      return new PoolState(session.database().startId(), session.loginRole(), session.settings());
    }

    /** Unlike a poll, this reads no catalog. */
    static PoolState fetch(Connection connection) throws SQLException {
      try (PreparedStatement query =
              connection.prepareStatement(
                  "SELECT pulse.get_start_id(), session_user, pulse.list_settings()::text");
          ResultSet row = query.executeQuery()) {
        row.next();
        return new PoolState(row.getLong(1), row.getString(2), row.getString(3));
      }
    }
  }

  private record OwnPoll(Key<Report> key, Poll poll, PoolState pool) {}

  private final StoreAccess store;
  private final long pollerId = new SecureRandom().nextLong();

  /** Null unless the last own poll left this instance nothing to do but to poll again. */
  private volatile @Nullable OwnPoll ownPoll;

  /** The last poll of another instance that showed the state of {@link #ownPoll}. */
  private volatile @Nullable Poll confirmation;

  private volatile Session.@Nullable Database lastDatabase;

  @GuardedBy("this")
  private @Nullable Key<Report> key;

  @GuardedBy("this")
  private @Nullable Report report;

  /** An instant at which {@link #report} had applied. */
  @GuardedBy("this")
  private long reportSeenAtNs;

  /** By sequence number, the start of the last read that returned it. */
  @GuardedBy("this")
  private final TreeMap<Long, Long> readStartsNs = new TreeMap<>();

  SharedPoll(StoreAccess store) {
    this.store = store;
  }

  /** Records an own poll after which another instance's polls may replace those of this one. */
  void recordPoll(String url, Session session, long startNs) {
    // The parameters of the URL may contain a password.
    String pool =
        List.of(
                url.split("\\?", -1)[0],
                session.loginRole(),
                session.settings(),
                session.defaults())
            .toString();
    var state = new State(session.database(), session.lease().holder(), session.problem() == null);
    ownPoll =
        new OwnPoll(
            TABLE.getKey(
                session.database().sourceId(),
                UUID.nameUUIDFromBytes(pool.getBytes(UTF_8)).toString()),
            new Poll(state, session.lease().remainingMs(), startNs),
            PoolState.fromSession(session));
  }

  /** Makes this instance poll by itself, until the next {@link #recordPoll}. */
  void discardPoll() {
    ownPoll = null;
  }

  /** Records what any connection of this instance has shown. */
  void observeSession(Session session) {
    lastDatabase = session.database();
    observePool(PoolState.fromSession(session));
  }

  /** Makes this instance poll by itself if {@code pool} differs from that of its last poll. */
  void observePool(PoolState pool) {
    OwnPoll own = ownPoll;
    if (own != null && !own.pool.equals(pool)) {
      discardPoll();
    }
  }

  /** Returns the recent poll of another instance that replaces an own one, or null. */
  @Nullable Poll findConfirmation() {
    OwnPoll own = ownPoll;
    Poll poll = confirmation;
    return own != null
            && poll != null
            && poll.state.equals(own.poll.state)
            && poll.state.database.equals(lastDatabase)
            && store.getMonotonicNs() - poll.startNs < MAX_CONFIRMATION_AGE_NS
        ? poll
        : null;
  }

  /**
   * Reads the row, unless this instance has just written it. Call it once per poll interval.
   *
   * @return whether this instance has become the poller, and so must poll and publish now
   */
  synchronized boolean readReport() {
    OwnPoll own = ownPoll;
    long startNs = store.getMonotonicNs();
    if (own == null) {
      return false;
    }
    if (key == null || !key.equals(own.key)) {
      key = own.key;
      report = null;
      confirmation = null;
      readStartsNs.clear();
    } else if (isPoller() && startNs - reportSeenAtNs < TAKEOVER_DELAY_NS) {
      return false;
    }
    Report current = createStore().get(own.key).orElse(null);
    if (current == null) {
      return writeReport(own.key, null, new Report(0, pollerId, null, 0, /* isTakeover= */ true));
    }
    if (!current.equals(report)) {
      acceptReport(current, own.poll.state);
    }
    readStartsNs.put(current.sequence, startNs);
    return !isPoller()
        && startNs - reportSeenAtNs >= TAKEOVER_DELAY_NS
        && writeReport(
            own.key,
            current,
            new Report(current.sequence + 1, pollerId, current.state, 0, /* isTakeover= */ true));
  }

  @GuardedBy("this")
  private void acceptReport(Report current, State ownState) {
    if (report != null && current.sequence <= report.sequence) {
      readStartsNs.clear(); // A reload of the cluster file has replaced the store.
    }
    report = current;
    reportSeenAtNs = store.getMonotonicNs();
    var earlierRead = readStartsNs.floorEntry(current.sequence - 2);
    if (isPoller() || !ownState.equals(current.state)) {
      confirmation = null;
    } else if (earlierRead != null && !current.isTakeover) {
      confirmation = new Poll(ownState, current.leaseRemainingMs, earlierRead.getValue());
    }
    if (earlierRead != null) {
      readStartsNs.headMap(earlierRead.getKey()).clear();
    }
  }

  /** Writes the result of the last own poll, if this instance is the poller. */
  synchronized void publishPoll() {
    Report previous = report;
    if (key == null || previous == null || !isPoller()) {
      return;
    }
    OwnPoll own = ownPoll;
    long sequence = previous.sequence + 1;
    if (own == null || !key.equals(own.key)) {
      // Only once, so that an instance whose polls succeed takes over.
      if (previous.state != null) {
        var _ =
            writeReport(
                key, previous, new Report(sequence, pollerId, null, 0, /* isTakeover= */ false));
      }
    } else if (own.poll.startNs > reportSeenAtNs) {
      var _ =
          writeReport(
              key,
              previous,
              new Report(
                  sequence,
                  pollerId,
                  own.poll.state,
                  own.poll.leaseRemainingMs,
                  /* isTakeover= */ false));
    }
  }

  @GuardedBy("this")
  private boolean writeReport(Key<Report> rowKey, @Nullable Report expected, Report next) {
    report = null; // Unless the write succeeds, only a read shows who the poller is.
    Batch batch = new Batch().expect(rowKey, expected).put(rowKey, next);
    if (!createStore().commitAsync(batch).join()) {
      return false;
    }
    report = next;
    reportSeenAtNs = store.getMonotonicNs();
    confirmation = null;
    return true;
  }

  @GuardedBy("this")
  private boolean isPoller() {
    return report != null && report.pollerId == pollerId;
  }

  private StoreWriter createStore() {
    return store.createStore(store.getMonotonicNs() + StoreAccess.READ_TIMEOUT_NS);
  }
}
