package dev.pulsecache.store;

import dev.pulsecache.config.HeapShare;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.store.backup.BackupSource;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.transport.IoLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A replica's side of its backups. Its state is confined to the event loop. */
final class BackupViews implements BackupSource {
  private static final long MAX_PAUSE_NS = 1_000_000_000;
  private static final long IDLE_TIMEOUT_NS = 30_000_000_000L;
  private static final int TARGET_READ_BYTES = 256 << 10;

  /** The old values that the views keep for the rows that were written since they opened. */
  private static final long MAX_RETAINED_BYTES = HeapShare.STORE_BACKUPS.getBytes();

  private final IoLoop loop;
  private final Clock clock;
  private final Replica replica;
  private final ReplicatedLog log;
  private final Map<Long, View> views = new LinkedHashMap<>();
  private @Nullable Pause pause;

  private record Pause(
      long viewId, LeaderTerm term, long deadlineNs, CompletableFuture<Long> openedViewId) {}

  private static final class View {
    final RowTable.Snapshot rows;
    long lastReadNs;

    View(RowTable.Snapshot rows, long nowNs) {
      this.rows = rows;
      this.lastReadNs = nowNs;
    }
  }

  BackupViews(IoLoop loop, Clock clock, Replica replica, ReplicatedLog log) {
    this.loop = loop;
    this.clock = clock;
    this.replica = replica;
    this.log = log;
  }

  @Override
  public CompletableFuture<Long> openView() {
    return CompletableFuture.completedFuture(this).thenComposeAsync(BackupViews::pauseWrites, loop);
  }

  private CompletableFuture<Long> pauseWrites() {
    LeaderTerm term = replica.getLeaderTerm();
    if (term == null || pause != null) {
      throw new IllegalStateException(
          term == null ? "the replica does not lead" : "another backup is starting");
    }
    long nowNs = clock.getMonotonicNs();
    // The time is an id that a restarted replica does not reuse.
    pause = new Pause(nowNs, term, nowNs + MAX_PAUSE_NS, new CompletableFuture<>());
    term.pipeline.setPaused(true);
    return pause.openedViewId;
  }

  @Override
  public CompletableFuture<Boolean> resumeWrites(long viewId) {
    return CompletableFuture.completedFuture(viewId).thenComposeAsync(this::confirmPause, loop);
  }

  private CompletableFuture<Boolean> confirmPause(long viewId) {
    if (pause == null || pause.viewId != viewId) {
      throw new IllegalStateException("writes had already resumed");
    }
    LeaderTerm term = pause.term;
    endPause(pause);
    // A successor could have committed writes unknown to this replica.
    return log.checkLeadership()
        .handle(
            (_, failure) -> {
              if (failure != null || !term.equals(replica.getLeaderTerm())) {
                throw new IllegalStateException("the replica no longer leads");
              }
              return true;
            });
  }

  @Override
  public CompletableFuture<List<KeyValue>> readRows(long viewId, byte[] afterKey) {
    return loop.submit(
        () -> {
          View view = views.get(viewId);
          if (view == null) {
            throw new IllegalStateException(
                "the view was closed: the replica restarted, the backup was idle for %d s, or more than %d bytes of unread rows were overwritten"
                    .formatted(IDLE_TIMEOUT_NS / 1_000_000_000, MAX_RETAINED_BYTES));
          }
          view.lastReadNs = clock.getMonotonicNs();
          List<KeyValue> rows = view.rows.readRows(afterKey, TARGET_READ_BYTES);
          if (rows.isEmpty()) {
            closeView(viewId);
          }
          return rows;
        });
  }

  /** Call it in every loop iteration, before the term's work. */
  void runPendingWork() {
    if (pause != null) {
      continuePause(pause);
    }
    if (!views.isEmpty()) {
      long nowNs = clock.getMonotonicNs();
      long retainedBytes = 0;
      for (var entry : List.copyOf(views.entrySet())) {
        View view = entry.getValue();
        retainedBytes += view.rows.getRetainedBytes();
        if (nowNs - view.lastReadNs > IDLE_TIMEOUT_NS || retainedBytes > MAX_RETAINED_BYTES) {
          closeView(entry.getKey());
        }
      }
    }
  }

  private void continuePause(Pause current) {
    long nowNs = clock.getMonotonicNs();
    if (nowNs >= current.deadlineNs || !current.term.equals(replica.getLeaderTerm())) {
      endPause(current);
      closeView(current.viewId);
      current.openedViewId.completeExceptionally(
          new IllegalStateException("the last write did not commit in time"));
    } else if (!current.openedViewId.isDone() && !current.term.pipeline.isEntryOutstanding()) {
      views.put(current.viewId, new View(replica.getState().rows.openSnapshot(), nowNs));
      current.openedViewId.complete(current.viewId);
    }
  }

  private void endPause(Pause current) {
    current.term.pipeline.setPaused(false);
    pause = null;
  }

  private void closeView(long viewId) {
    View view = views.remove(viewId);
    if (view != null) {
      view.rows.close();
    }
  }
}
