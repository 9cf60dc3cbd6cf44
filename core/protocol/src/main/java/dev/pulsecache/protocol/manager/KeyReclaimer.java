package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R17: moves the entries of a closed link to the shard's present leader. The holder names its keys
 * and the position of its last lease, and the leader grants those that have not changed since. No
 * value is read or sent, so this also works for keys without content.
 */
final class KeyReclaimer {
  /** Until a batch has its results, the leader searches it for each written key. */
  private static final int MAX_BATCH_KEY_COUNT = 4096;

  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int MAX_PENDING_BATCH_COUNT = 4;

  /**
   * All writes of the shard wait for the scans that are sent again, so further ones are revoked.
   */
  private static final int MAX_RESENT_SCAN_COUNT = 2048;

  /** A scan with so many dependents is sent again up to twice that count. */
  private static final int MIN_SHARED_SCAN_DEPENDENT_COUNT = 8;

  private final CacheManager manager;
  private final Holder holder;
  private final HolderLink link;
  private final Migration migration;
  private final CallResender resender;
  private final LongArrayList resentIds = new LongArrayList();

  // The attempt on one successor.
  private @Nullable HolderLink successor;

  /** In the order of their slots, records and handles are read almost sequentially. */
  private final BitSet entries = new BitSet();

  private int nextEntry = NONE;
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

  void advance() {
    if (isDone || !link.isClosed || manager.isClearing()) {
      return;
    }
    if (successor == null || successor.isClosed || (isIncomplete && pendingBatchCount == 0)) {
      successor = link.group.findSuccessor(link);
      if (successor == null) {
        return;
      }
      entries.clear();
      link.entriesByGrantId.values().forEach((int entry) -> entries.set(entry));
      successor.entriesByGrantId.ensureCapacity(
          successor.entriesByGrantId.size() + link.entriesByGrantId.size());
      nextEntry = entries.nextSetBit(0);
      pendingBatchCount = 0;
      isIncomplete = false;
      resentIds.clear();
    }
    while (nextEntry != NONE && pendingBatchCount < MAX_PENDING_BATCH_COUNT) {
      sendBatch(successor);
    }
    if (pendingBatchCount == 0) {
      isDone = true;
      resender.setEntries(resentIds.toLongArray(), manager.settings.linkTimeoutNs() / 2);
    }
  }

  private void sendBatch(HolderLink target) {
    var batch = new IntArrayList();
    List<CallKey> calls = new ArrayList<>();
    for (int byteCount = 0;
        nextEntry != NONE && calls.size() < MAX_BATCH_KEY_COUNT && byteCount < MAX_BATCH_BYTES;
        nextEntry = entries.nextSetBit(nextEntry + 1)) {
      if (isReclaimable(nextEntry)) {
        batch.add(nextEntry);
        calls.add(holder.entries.getHandle(nextEntry).getKey());
        byteCount += calls.getLast().getArgument().length;
      }
    }
    pendingBatchCount++;
    target.sendReclaim(
        new Frame.Reclaim(requireNonNull(link.lease.getPosition()), calls),
        newIds -> handleAnswer(target, batch, newIds));
  }

  /**
   * A kept entry qualifies, because its dependents hold for every value that it was probed with. A
   * closed link gets no new entries, so a slot that has been reused belongs to another link.
   */
  private boolean isReclaimable(int entry) {
    return link.equals(holder.getLink(entry)) && holder.isIntact(entry);
  }

  private void handleAnswer(HolderLink target, IntArrayList batch, long[] newIds) {
    if (newIds.length != batch.size()) {
      target.close("RECLAIMED has %d ids, expected %d".formatted(newIds.length, batch.size()));
      return;
    }
    pendingBatchCount--;
    boolean canMove = !migration.isStopped() && !manager.isClearing() && target.canSucceed(link);
    boolean canResume = target.lease.canSucceed(link.lease);
    isIncomplete |= !canMove;
    var lostIds = new LongArrayList();
    for (int index = 0; index < newIds.length; index++) {
      int entry = batch.getInt(index);
      boolean isGranted =
          newIds[index] != Frame.Reclaimed.RESEND && newIds[index] != Frame.Reclaimed.REFUSED;
      if (!isGranted) {
        if (isReclaimable(entry)) {
          (newIds[index] == Frame.Reclaimed.RESEND && mayResend(entry) ? resentIds : lostIds)
              .add(holder.getGrantId(entry));
        }
      } else if (canMove && isReclaimable(entry)) {
        holder.moveEntry(entry, target, newIds[index], canResume);
      } else {
        target.enqueueRelease(newIds[index]);
      }
    }
    link.scheduleRevocation(lostIds.toLongArray(), RevocationTask.Mode.RELEASE);
  }

  private boolean mayResend(int entry) {
    boolean isShared =
        holder.entries.get(entry, Holder.EDGE_COUNT) >= MIN_SHARED_SCAN_DEPENDENT_COUNT;
    return resentIds.size() < (isShared ? 2 : 1) * MAX_RESENT_SCAN_COUNT;
  }
}
