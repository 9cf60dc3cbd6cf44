package dev.pulsecache.protocol;

import static dev.pulsecache.protocol.CallKey.HASHER;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * What the leaders of a shard pass on to their successors. Every replica keeps one, and applies the
 * log to it in order. Confined to one thread.
 *
 * <p>The registered links are replicated, in snapshots too (R10). The history of changed keys is
 * bounded, and starts again at a snapshot; a position that it does not cover counts as changed
 * (R17).
 */
public final class OriginState {
  private static final int MAX_CHANGED_KEY_COUNT = 1 << 16;
  private static final int MAX_TERM_COUNT = 16;

  private final LongLinkedOpenHashSet linkIds = new LongLinkedOpenHashSet();

  /** The sequence number of each key's last change, oldest first. A collision only refuses more. */
  private final Long2LongLinkedOpenHashMap sequencesByKeyHash = new Long2LongLinkedOpenHashMap();

  private final Long2LongLinkedOpenHashMap startSequencesByTermId =
      new Long2LongLinkedOpenHashMap();

  /** The number of changes that this replica has seen. */
  private long sequence;

  /** The history holds every change after this sequence number. */
  private long historyStart;

  private long termId;
  private long valueVersion;
  private long successorWaitNs;

  public void applyRecord(OriginRecord record) {
    if (record.valueVersion() != valueVersion) {
      valueVersion = record.valueVersion();
      startSequencesByTermId.clear();
    }
    termId = record.position().termId();
    startSequencesByTermId.putIfAbsent(termId, sequence - record.position().changeCount());
    if (startSequencesByTermId.size() > MAX_TERM_COUNT) {
      startSequencesByTermId.removeFirstLong();
    }
    successorWaitNs = record.successorWaitNs();
    linkIds.addAll(LongList.of(record.addedLinkIds()));
    Arrays.stream(record.removedLinkIds()).forEach(linkIds::remove);
  }

  /** Call it for every key of every write barrier whose write is applied. */
  public void recordChange(byte[] key) {
    sequencesByKeyHash.putAndMoveToLast(HASHER.hashBytesToLong(key), ++sequence);
    if (sequencesByKeyHash.size() > MAX_CHANGED_KEY_COUNT) {
      historyStart = sequencesByKeyHash.removeFirstLong();
    }
  }

  /** Returns the record that restores this state in a new instance, for a snapshot. */
  public OriginRecord exportRecord() {
    return new OriginRecord(
        getPosition(), valueVersion, successorWaitNs, linkIds.toLongArray(), new long[0]);
  }

  StorePosition getPosition() {
    return new StorePosition(termId, sequence - startSequencesByTermId.get(termId));
  }

  boolean isUnchangedSince(StorePosition position, byte[] key) {
    long knownSequence = startSequencesByTermId.get(position.termId()) + position.changeCount();
    return startSequencesByTermId.containsKey(position.termId())
        && knownSequence >= historyStart
        && sequencesByKeyHash.get(HASHER.hashBytesToLong(key)) <= knownSequence;
  }
}
