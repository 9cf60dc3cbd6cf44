package dev.pulsecache.protocol.origin;

import static dev.pulsecache.protocol.CallKey.HASHER;

import dev.pulsecache.protocol.StorePosition;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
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
  private static final int BUCKET_MASK = (1 << 13) - 1;
  private static final int MAX_TERM_COUNT = 16;

  /** The sequence numbers at which a term began, and of its last change. */
  private static final class Term {
    final long startSequence;
    long endSequence;

    Term(long startSequence, long endSequence) {
      this.startSequence = startSequence;
      this.endSequence = endSequence;
    }
  }

  private final LongLinkedOpenHashSet linkIds = new LongLinkedOpenHashSet();

  /** The sequence number of each key's last change, oldest first. A collision only refuses more. */
  private final Long2LongLinkedOpenHashMap sequencesByKeyHash = new Long2LongLinkedOpenHashMap();

  /** The same for all keys of a hash bucket. It fits a CPU cache, and spares most lookups. */
  private final long[] sequencesByBucket = new long[BUCKET_MASK + 1];

  private final Long2ObjectLinkedOpenHashMap<Term> termsById = new Long2ObjectLinkedOpenHashMap<>();

  /** The number of changes that this replica has seen. */
  private long sequence;

  /** The history holds every change after this sequence number. */
  private long historyStart;

  private long termId;
  private Term term = new Term(0, 0);
  private long valueVersion;
  private long successorWaitNs;

  public void applyRecord(OriginRecord record) {
    if (record.valueVersion() != valueVersion) {
      valueVersion = record.valueVersion();
      // The positions in the leases of the current term stay valid.
      termsById.keySet().retainAll(LongList.of(record.position().termId()));
    }
    termId = record.position().termId();
    term =
        termsById.computeIfAbsent(
            termId, _ -> new Term(sequence - record.position().changeCount(), sequence));
    if (termsById.size() > MAX_TERM_COUNT) {
      termsById.removeFirst();
    }
    successorWaitNs = record.successorWaitNs();
    linkIds.addAll(LongList.of(record.addedLinkIds()));
    Arrays.stream(record.removedLinkIds()).forEach(linkIds::remove);
  }

  /** Call it for every key of every write barrier whose write is applied. */
  public void recordChange(byte[] key) {
    long hash = HASHER.hashBytesToLong(key);
    sequencesByKeyHash.putAndMoveToLast(hash, ++sequence);
    sequencesByBucket[(int) hash & BUCKET_MASK] = sequence;
    term.endSequence = sequence;
    if (sequencesByKeyHash.size() > MAX_CHANGED_KEY_COUNT) {
      historyStart = sequencesByKeyHash.removeFirstLong();
    }
  }

  /** Makes every key count as changed, as when some have moved to another shard. */
  public void recordChangeOfAllKeys() {
    sequencesByKeyHash.clear();
    historyStart = ++sequence;
    term.endSequence = historyStart;
  }

  /** Returns the record that restores this state in a new instance, for a snapshot. */
  public OriginRecord exportRecord() {
    return new OriginRecord(
        getPosition(), valueVersion, successorWaitNs, linkIds.toLongArray(), new long[0]);
  }

  public StorePosition getPosition() {
    return new StorePosition(termId, sequence - term.startSequence);
  }

  public boolean isUnchangedSince(StorePosition position, byte[] key) {
    Term knownTerm = termsById.get(position.termId());
    if (knownTerm == null) {
      return false;
    }
    long knownSequence = knownTerm.startSequence + position.changeCount();
    long hash = HASHER.hashBytesToLong(key);
    // A position after the end of its term shows that the replicas were started from older copies.
    return knownSequence <= knownTerm.endSequence
        && knownSequence >= historyStart
        && (sequencesByBucket[(int) hash & BUCKET_MASK] <= knownSequence
            || sequencesByKeyHash.get(hash) <= knownSequence);
  }
}
