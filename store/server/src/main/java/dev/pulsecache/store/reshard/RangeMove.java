package dev.pulsecache.store.reshard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.store.LeaderTerm;
import dev.pulsecache.store.bulk.BulkWriter;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.state.RowKey;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.WriteReply;
import dev.pulsecache.store.term.OwnershipCheck.Freeze;
import dev.pulsecache.store.term.StoreContext;
import dev.pulsecache.store.write.BatchEvaluator;
import dev.pulsecache.transport.IoLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a source shard's leader to finish the move that its layout names. Every step may
 * be repeated by this leader or a later one. It blocks, on a thread of its own.
 *
 * <ol>
 *   <li>Copy the range's rows to the destination, which hides them, and then those written
 *       meanwhile.
 *   <li>Revoke the range's grants and all scans. Reads continue unsaved, and so do writes.
 *   <li>Freeze the range's writes and copy the last rows. If that is slow, unfreeze and try again.
 *   <li>Freeze its reads too, and release it: log the next owner. From here the move only
 *       continues.
 *   <li>Log that owner at the destination, which now serves the range, and at shard 0.
 *   <li>Delete the rows, and then the move.
 * </ol>
 *
 * <p>The steps up to the release hold only within one term. A deposed leader cannot log the release
 * or a deletion, because those are writes of its term, and each of its remote writes expects a
 * layout row that its successor has replaced.
 */
public final class RangeMove {
  private static final int MAX_FROZEN_ROW_COUNT = 1000;
  private static final int MAX_CATCH_UP_COUNT = 10;

  /** The longest freeze of writes before the release, as a divisor of the lease duration. */
  private static final int FREEZE_TIMEOUT_DIVISOR = 8;

  private static final long MIN_FREEZE_TIMEOUT_NS = 500_000_000;

  private enum Location {
    IN_RANGE,
    OUT_OF_RANGE,
    /** The table has no partition part count. */
    UNKNOWN
  }

  /** The points between the steps, at which tests inject faults. */
  public enum Step {
    IMPORT_OPENED,
    COPIED,
    REVOKED,
    FROZEN,
    RELEASED,
    ACCEPTED,
    DELETED
  }

  private final StoreContext context;
  private final LeaderTerm term;
  private final ShardLayout layout;
  private final PartitionRange range;
  private final List<ShardClient> shards;
  private final Consumer<Step> stepListener;

  // Confined to the event loop.
  private Set<RowKey> writtenKeys = new HashSet<>();
  private IoLoop.@Nullable Timer freezeTimer;

  RangeMove(
      StoreContext context,
      LeaderTerm term,
      PartitionRange range,
      List<ShardClient> shards,
      Consumer<Step> stepListener) {
    this.context = context;
    this.term = term;
    this.layout = term.ownership.layout;
    this.range = range;
    this.shards = shards;
    this.stepListener = stepListener;
  }

  void runAttempt(int attemptNumber) {
    if (Math.max(range.shardIndex(), layout.shardIndex) >= shards.size()) {
      throw new IllegalStateException("store.shards does not list both shards of the move");
    }
    if (layout.getMap().isOutdatedBy(range)) {
      try {
        RangeCopier copier =
            openCopier(new ShardLayout.Import(range, term.getTermId(), attemptNumber));
        if (copier.isDestinationRetired()) {
          cancelMove(copier);
          return;
        }
        copyAndRelease(copier);
      } catch (ServiceException e) {
        if (!String.valueOf(e.getMessage()).contains(BatchEvaluator.ROW_LIMIT_MESSAGE)) {
          throw e;
        }
        cancelMove(openCopier(new ShardLayout.Import(range, term.getTermId(), -attemptNumber)));
        return;
      } finally {
        runInTerm(
            () -> {
              endFreeze();
              term.manager.endRevocation();
              term.setRowListener(_ -> {});
            });
      }
      stepListener.accept(Step.RELEASED);
    }
    announceRelease(shards.get(range.shardIndex()));
    stepListener.accept(Step.ACCEPTED);
    announceRelease(shards.getFirst());
    var writer =
        new BulkWriter(context.shard(), this::commitInTerm, ShardLayout.createMoveRow(range));
    term.getRows()
        .streamKeys()
        .filter(key -> locateKey(key) == Location.IN_RANGE)
        .forEach(key -> writer.writeRow(new KeyValue(key, null)));
    writer.flushRows();
    stepListener.accept(Step.DELETED);
    writer.writeRow(ShardLayout.createMoveRow(null));
    writer.flushRows();
  }

  /** Ends a move whose destination is full or retired, before its release. */
  private void cancelMove(RangeCopier unusedCopier) {
    unusedCopier.closeImport();
    var _ = commitInTerm(List.of(new WriteOperation.Put(ShardLayout.createMoveRow(null)))).join();
  }

  /** The result is false if an expectation did not hold. */
  private CallFuture<Boolean> commitInTerm(List<WriteOperation> operations) {
    CompletableFuture<WriteReply> reply = callInTerm(() -> term.commitLocalWrite(operations));
    return () -> {
      Status status = awaitInTerm(reply).status();
      if (status != Status.OK && status != Status.NOT_FOUND) {
        throw new IllegalStateException("a write of the move ended with status " + status);
      }
      return status == Status.OK;
    };
  }

  private RangeCopier openCopier(ShardLayout.Import attempt) {
    return new RangeCopier(shards, layout, term.getRows(), attempt, this::confirmMove);
  }

  /** Returns whether the shard's move is still this one. Throws if the term cannot commit. */
  private boolean confirmMove() {
    return commitInTerm(List.of(new WriteOperation.Expect(ShardLayout.createMoveRow(range))))
        .join();
  }

  private void copyAndRelease(RangeCopier copier) {
    // A successor that has cancelled the move leaves no import that would fence off this one.
    var _ = confirmMove();
    stepListener.accept(Step.IMPORT_OPENED);
    runInTerm(() -> term.setRowListener(this::recordWrittenRow));
    copier.copyRows(term.getRows().streamKeys().filter(this::mustCopy), context::getClusterVersion);
    catchUp(copier);
    stepListener.accept(Step.COPIED);

    var revoked = new CompletableFuture<Boolean>();
    runInTerm(
        () ->
            term.manager.beginRevocation(
                key -> locateKey(key) != Location.OUT_OF_RANGE, () -> revoked.complete(true)));
    awaitInTerm(revoked);
    stepListener.accept(Step.REVOKED);
    do {
      catchUp(copier);
      awaitInTerm(callInTerm(this::freezeWrites));
      copyWrittenRows(copier);
      stepListener.accept(Step.FROZEN);
    } while (!callInTerm(this::tryFreezeReads));

    while (!commitInTerm(callInTerm(() -> layout.createMapUpdate(List.of(range)))).join()) {
      checkTerm();
    }
  }

  /** Throws if only a guess could place {@code key}. */
  private boolean mustCopy(byte[] key) {
    Location location = locateKey(key);
    if (location == Location.UNKNOWN) {
      // The event loop may be applying the entry with the table's first row and its count.
      location = callInTerm(() -> locateKey(key));
    }
    if (location == Location.UNKNOWN && term.getRows().getValue(key) != null) {
      throw new IllegalStateException(
          "table " + Key.decodeTableName(key) + " has no partition part count");
    }
    return location == Location.IN_RANGE;
  }

  private Location locateKey(byte[] key) {
    if (ShardLayout.isLayoutKey(key)) {
      return Location.OUT_OF_RANGE;
    }
    String table = Key.decodeTableName(key);
    Integer partCount = layout.findPartCount(term.getRows(), table);
    if (table.equals(ExternalKeys.KEYS.getName())) {
      partCount = ExternalKeys.KEYS.getPartitionPartCount();
    }
    if (partCount == null) {
      return Location.UNKNOWN;
    }
    return range.contains(layout.getMap().computePartition(key, partCount))
        ? Location.IN_RANGE
        : Location.OUT_OF_RANGE;
  }

  private void recordWrittenRow(KeyValue row) {
    if (locateKey(row.key()) != Location.OUT_OF_RANGE) {
      writtenKeys.add(new RowKey(row.key()));
    }
  }

  private void catchUp(RangeCopier copier) {
    int roundCount = 1;
    while (copyWrittenRows(copier) > MAX_FROZEN_ROW_COUNT && roundCount < MAX_CATCH_UP_COUNT) {
      roundCount++;
    }
  }

  /** Returns their number. */
  @CanIgnoreReturnValue
  private int copyWrittenRows(RangeCopier copier) {
    Set<RowKey> keys =
        callInTerm(
            () -> {
              Set<RowKey> taken = writtenKeys;
              writtenKeys = new HashSet<>();
              return taken;
            });
    copier.copyRows(
        keys.stream().map(RowKey::bytes).filter(this::mustCopy), context::getClusterVersion);
    return keys.size();
  }

  /**
   * Returns a future that completes when the writes that were accepted earlier have their outcome.
   */
  private CompletableFuture<?> freezeWrites() {
    term.ownership.setFreeze(Freeze.WRITES);
    freezeTimer =
        context
            .loop()
            .schedule(
                this::endFreeze,
                Math.max(
                    MIN_FREEZE_TIMEOUT_NS,
                    context.config().lease().leaseDurationNs() / FREEZE_TIMEOUT_DIVISOR));
    return term.pipeline.observeWrites(write -> term.ownership.isLeaving(write.extent));
  }

  /** Returns false if writes have resumed. */
  private boolean tryFreezeReads() {
    if (freezeTimer == null) {
      return false;
    }
    freezeTimer.cancel();
    term.ownership.setFreeze(Freeze.READS_AND_WRITES);
    return true;
  }

  private void endFreeze() {
    if (freezeTimer != null) {
      freezeTimer.cancel();
      freezeTimer = null;
    }
    term.ownership.setFreeze(Freeze.NONE);
  }

  private void announceRelease(ShardClient shard) {
    List<WriteOperation> operations;
    do {
      ShardLayout remote = layout.fetchPeerLayout(shard);
      operations = new ArrayList<>(remote.createMapUpdate(List.of(range)));
      ShardLayout.Import finished = remote.getImportsBySource().get(layout.shardIndex);
      if (finished != null && finished.range().equals(range)) {
        KeyValue row = finished.toRow(layout.shardIndex);
        operations.add(new WriteOperation.Expect(row));
        operations.add(new WriteOperation.Put(new KeyValue(row.key(), null)));
      }
    } while (!shard.commitAsync(operations).join());
  }

  private void runInTerm(Runnable task) {
    var _ =
        callInTerm(
            () -> {
              task.run();
              return true;
            });
  }

  private <T> T callInTerm(Supplier<T> task) {
    return awaitInTerm(
        context
            .loop()
            .submit(
                () -> {
                  checkTerm();
                  return task.get();
                }));
  }

  @CanIgnoreReturnValue
  private <T> T awaitInTerm(CompletableFuture<T> future) {
    CompletableFuture.anyOf(future, term.closed).join();
    checkTerm();
    return future.join();
  }

  private void checkTerm() {
    if (term.closed.isDone()) {
      throw new IllegalStateException("the replica no longer leads");
    }
  }
}
