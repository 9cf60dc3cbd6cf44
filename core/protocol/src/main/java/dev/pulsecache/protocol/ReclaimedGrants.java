package dev.pulsecache.protocol;

import static dev.pulsecache.protocol.RecordTable.NONE;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * R17: the grants that an origin has given for reclaimed keys, until each has its result.
 *
 * <p>Creating a result costs ten times as much as a grant, and the holders have less than a lease.
 * So a reclaim only records the key, and results are created in the background once every holder
 * has finished. A barrier first creates those of its own keys. The memory for a result is reserved
 * with its first grant.
 */
final class ReclaimedGrants implements WorkQueue.Task {
  private static final int STEPS_PER_RESULT = 16;

  private final Manager manager;
  private final Grantor grantor;
  private final LinkRegistry registry;
  private final ToIntFunction<byte[]> resultFactory;

  // One element per grant. A key is null once its grant has been attached.
  private final ArrayList<byte @Nullable []> keys = new ArrayList<>();
  private final LongArrayList grantIds = new LongArrayList();
  private final IntArrayList linkIds = new IntArrayList();
  private final IntArrayList previousIndexes = new IntArrayList();

  /** The first element of each key, which has reserved the memory for its result. */
  private final BitSet reservingIndexes = new BitSet();

  /** The heads of the chains of elements whose keys have one hash. */
  private final Int2IntOpenHashMap lastIndexesByHash = new Int2IntOpenHashMap();

  private int nextIndex;
  private long reservedBytes;

  /** Takes a function that returns the slot of a key's result, which it adds if necessary. */
  ReclaimedGrants(Manager manager, LinkRegistry registry, ToIntFunction<byte[]> resultFactory) {
    this.registry = registry;
    this.manager = manager;
    this.grantor = manager.grantor;
    this.resultFactory = resultFactory;
    lastIndexesByHash.defaultReturnValue(NONE);
  }

  /** Returns the id of a new grant of {@code key}, or {@link Frame.Reclaimed#REFUSED}. */
  long addGrant(GrantorLink link, byte[] key) {
    int hash = computeHash(key);
    int previousIndex = lastIndexesByHash.get(hash);
    boolean isReserved = previousIndex != NONE && Arrays.equals(keys.get(previousIndex), key);
    int recordBytes = isReserved ? 0 : ResponseTable.getRecordBytes(key);
    if (!manager.tryReserve(recordBytes + GrantTable.RECORD_BYTES, 0)) {
      return Frame.Reclaimed.REFUSED;
    }
    if (keys.isEmpty()) {
      registry.runWhenPredecessorLapsed(() -> manager.work.add(this));
    }
    reserveBytes(recordBytes);
    long grantId = grantor.grants.getId(link.allocateGrant(0));
    previousIndexes.add(lastIndexesByHash.put(hash, keys.size()));
    reservingIndexes.set(keys.size(), !isReserved);
    keys.add(key);
    grantIds.add(grantId);
    linkIds.add(link.id);
    return grantId;
  }

  /** Attaches every grant of {@code key} to its result. */
  void attachGrants(byte[] key) {
    int index = keys.isEmpty() ? NONE : lastIndexesByHash.get(computeHash(key));
    for (; index != NONE; index = previousIndexes.getInt(index)) {
      attachGrant(index);
    }
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  @Override
  public int run(int stepLimit) {
    int endIndex = Math.min(keys.size(), nextIndex + Math.ceilDiv(stepLimit, STEPS_PER_RESULT));
    while (nextIndex < endIndex) {
      byte[] key = keys.get(nextIndex++);
      if (key != null) {
        attachGrants(key);
      }
    }
    if (nextIndex < keys.size()) {
      return stepLimit;
    }
    nextIndex = 0;
    keys.clear();
    keys.trimToSize();
    grantIds.clear();
    grantIds.trim();
    linkIds.clear();
    linkIds.trim();
    previousIndexes.clear();
    previousIndexes.trim();
    lastIndexesByHash.clear();
    lastIndexesByHash.trim();
    return 0;
  }

  private void attachGrant(int index) {
    byte[] key = keys.set(index, null);
    if (key != null) {
      reserveBytes(reservingIndexes.get(index) ? -ResponseTable.getRecordBytes(key) : 0);
      int grant = grantor.grants.find(grantIds.getLong(index), linkIds.getInt(index));
      if (grant != NONE) {
        grantor.attachGrant(grant, resultFactory.applyAsInt(key));
      }
    }
  }

  private void reserveBytes(int byteCount) {
    reservedBytes += byteCount;
    manager.budget.dependencyBytes += byteCount;
  }

  private static int computeHash(byte[] key) {
    return CallKey.HASHER.hashBytesToInt(key);
  }
}
