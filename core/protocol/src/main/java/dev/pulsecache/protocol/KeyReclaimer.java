package dev.pulsecache.protocol;

import static dev.pulsecache.protocol.RecordTable.NONE;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R17: moves the entries of a closed link to the shard's present leader. The holder names its keys
 * and the position of its last lease, and the leader grants those that have not changed since. No
 * value is read or sent, so this also works for keys without content.
 */
final class KeyReclaimer {
  private static final int MAX_BATCH_KEY_COUNT = 512;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int MAX_BATCHES_PER_SLICE = 4;
  private static final int MAX_PENDING_BATCH_COUNT = 32;

  private final CacheManager manager;
  private final Holder holder;
  private final HolderLink link;
  private final Migration migration;
  private final CallResender resender;
  private final LongArrayList resentIds = new LongArrayList();

  // The attempt on one successor.
  private @Nullable HolderLink successor;
  private long[] grantIds = {};
  private int nextIndex;
  private int pendingBatchCount;

  /** Whether granted keys could not move, so that another attempt must follow. */
  private boolean isIncomplete;

  private boolean isDone;

  KeyReclaimer(CacheManager manager, HolderLink link, Migration migration, CallResender resender) {
    this.manager = manager;
    this.holder = manager.holder;
    this.link = link;
    this.migration = migration;
    this.resender = resender;
  }

  boolean isDone() {
    return isDone || link.entriesByGrantId.isEmpty();
  }

  /** Returns whether the next slice can send more. */
  boolean advance() {
    if (isDone || !link.isClosed || manager.isClearing()) {
      return false;
    }
    if (successor == null || successor.isClosed || (isIncomplete && pendingBatchCount == 0)) {
      successor = link.group.findSuccessor(link);
      if (successor == null) {
        return false;
      }
      grantIds = link.entriesByGrantId.keySet().toLongArray();
      successor.entriesByGrantId.ensureCapacity(
          successor.entriesByGrantId.size() + grantIds.length);
      nextIndex = 0;
      pendingBatchCount = 0;
      isIncomplete = false;
      resentIds.clear();
    }
    for (int count = 0; count < MAX_BATCHES_PER_SLICE && canSendBatch(); count++) {
      sendBatch(successor);
    }
    if (pendingBatchCount == 0) {
      isDone = true;
      resender.setEntries(resentIds.toLongArray(), manager.settings.linkTimeoutNs() / 2);
    }
    return canSendBatch();
  }

  private boolean canSendBatch() {
    return nextIndex < grantIds.length && pendingBatchCount < MAX_PENDING_BATCH_COUNT;
  }

  private void sendBatch(HolderLink target) {
    var oldIds = new LongArrayList();
    List<CallKey> calls = new ArrayList<>();
    for (int byteCount = 0;
        nextIndex < grantIds.length
            && calls.size() < MAX_BATCH_KEY_COUNT
            && byteCount < MAX_BATCH_BYTES;
        nextIndex++) {
      int entry = findReclaimableEntry(grantIds[nextIndex]);
      if (entry != NONE) {
        oldIds.add(grantIds[nextIndex]);
        calls.add(holder.entries.getHandle(entry).key);
        byteCount += calls.getLast().getArgument().length;
      }
    }
    pendingBatchCount++;
    target.sendReclaim(
        new Frame.Reclaim(requireNonNull(link.lease.getPosition()), calls),
        newIds -> handleAnswer(target, oldIds, newIds));
  }

  /**
   * A kept entry qualifies, because its dependents hold for every value that it was probed with.
   */
  private int findReclaimableEntry(long grantId) {
    int entry = link.entriesByGrantId.get(grantId);
    return entry != NONE && holder.isIntact(entry) ? entry : NONE;
  }

  private void handleAnswer(HolderLink target, LongArrayList oldIds, long[] newIds) {
    if (newIds.length != oldIds.size()) {
      target.close("RECLAIMED has %d ids, expected %d".formatted(newIds.length, oldIds.size()));
      return;
    }
    pendingBatchCount--;
    boolean canMove =
        !migration.isStopped() && !manager.isClearing() && target.lease.canSucceed(link.lease);
    isIncomplete |= !canMove;
    var lostIds = new LongArrayList();
    for (int index = 0; index < newIds.length; index++) {
      long oldId = oldIds.getLong(index);
      int entry = findReclaimableEntry(oldId);
      if (newIds[index] == Frame.Reclaimed.RESEND) {
        resentIds.add(oldId);
      } else if (newIds[index] == Frame.Reclaimed.REFUSED) {
        lostIds.add(oldId);
      } else if (canMove && entry != NONE) {
        holder.moveEntry(entry, target, newIds[index]);
      } else {
        target.enqueueRelease(newIds[index]);
      }
    }
    link.scheduleRevocation(lostIds.toLongArray(), RevocationTask.Mode.RELEASE);
  }
}
