package dev.pulsecache.protocol;

import static dev.pulsecache.protocol.RecordTable.NONE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * R17: the grants that an origin has given for reclaimed keys, until each has its result.
 *
 * <p>Writes wait until every holder has reclaimed, and a result costs several cache misses and
 * objects. So a reclaim only appends a record and the key's bytes, and results are created a few
 * per tick afterwards. A barrier first creates those of its own keys. The memory for a result is
 * reserved with its first grant. See journal/leader-takeover.md.
 */
final class ReclaimedGrants {
  private static final int KEY_PAGE_BYTES = 1 << 16;
  private static final int BUDGET_BYTES_PER_BUCKET = 128;
  private static final int MAX_BUCKET_COUNT = 1 << 22;

  // Fields of a record.
  private static final int HASH = 0;

  /** The previous record of the same bucket. */
  private static final int PREVIOUS = 1;

  private static final int GRANT_ID = 2;

  /** {@code NONE} once the grant has been attached. */
  private static final int LINK = 4;

  private static final int KEY_PAGE = 5;
  private static final int KEY_START = 6;
  private static final int KEY_END = 7;
  private static final int RESERVED_BYTES = 8;
  private static final int WIDTH = 9;

  private final Manager manager;
  private final Grantor grantor;
  private final ToIntFunction<byte[]> resultFactory;
  private final List<byte[]> keyPages = new ArrayList<>();
  private RecordTable records = new RecordTable(WIDTH);
  private int[] lastRecordsByBucket = {};
  private int keyPageOffset;

  /** All earlier records have been attached. */
  private int nextRecord;

  private long reservedBytes;

  /** Takes a function that returns the slot of a key's result, which it adds if necessary. */
  ReclaimedGrants(Manager manager, ToIntFunction<byte[]> resultFactory) {
    this.manager = manager;
    this.grantor = manager.grantor;
    this.resultFactory = resultFactory;
  }

  /** Returns the id of a new grant of {@code key}, or {@link Frame.Reclaimed#REFUSED}. */
  long addGrant(GrantorLink link, byte[] key) {
    int hash = CallKey.HASHER.hashBytesToInt(key);
    boolean isReserved = findRecord(getLastRecord(hash), hash, key) != NONE;
    int resultBytes = isReserved ? 0 : grantor.results.getRecordBytes(key);
    if (!manager.tryReserve(resultBytes + GrantTable.RECORD_BYTES, 0)) {
      return Frame.Reclaimed.REFUSED;
    }
    reserveBytes(resultBytes);
    long grantId = grantor.grants.getId(link.allocateGrant(0));
    int record = records.allocate();
    records.setLong(record, GRANT_ID, grantId);
    records.set(record, LINK, link.id);
    records.set(record, RESERVED_BYTES, resultBytes);
    storeKey(record, key);
    indexRecord(record, hash);
    return grantId;
  }

  private void storeKey(int record, byte[] key) {
    if (keyPages.isEmpty() || keyPageOffset + key.length > keyPages.getLast().length) {
      keyPages.add(new byte[Math.max(KEY_PAGE_BYTES, key.length)]);
      keyPageOffset = 0;
    }
    System.arraycopy(key, 0, keyPages.getLast(), keyPageOffset, key.length);
    records.set(record, KEY_PAGE, keyPages.size() - 1);
    records.set(record, KEY_START, keyPageOffset);
    keyPageOffset += key.length;
    records.set(record, KEY_END, keyPageOffset);
  }

  private void indexRecord(int record, int hash) {
    if (lastRecordsByBucket.length == 0) {
      // The budget bounds the number of keys, so the index is never resized.
      long bucketCount = manager.budget.limits.dependencyBytes() / BUDGET_BYTES_PER_BUCKET;
      lastRecordsByBucket =
          new int[Integer.highestOneBit(Math.clamp(bucketCount, 1, MAX_BUCKET_COUNT))];
      Arrays.fill(lastRecordsByBucket, NONE);
    }
    records.set(record, HASH, hash);
    records.set(record, PREVIOUS, getLastRecord(hash));
    lastRecordsByBucket[hash & (lastRecordsByBucket.length - 1)] = record;
  }

  private int getLastRecord(int hash) {
    return lastRecordsByBucket.length == 0
        ? NONE
        : lastRecordsByBucket[hash & (lastRecordsByBucket.length - 1)];
  }

  /** Returns the first unattached record of {@code key} in the chain from {@code startRecord}. */
  private int findRecord(int startRecord, int hash, byte[] key) {
    int record = startRecord;
    while (record != NONE
        && (records.get(record, HASH) != hash
            || records.get(record, LINK) == NONE
            || !Arrays.equals(copyKey(record), key))) {
      record = records.get(record, PREVIOUS);
    }
    return record;
  }

  private byte[] copyKey(int record) {
    return Arrays.copyOfRange(
        keyPages.get(records.get(record, KEY_PAGE)),
        records.get(record, KEY_START),
        records.get(record, KEY_END));
  }

  /** Attaches every grant of {@code key} to its result. */
  void attachGrants(byte[] key) {
    int hash = CallKey.HASHER.hashBytesToInt(key);
    for (int record = findRecord(getLastRecord(hash), hash, key);
        record != NONE;
        record = findRecord(record, hash, key)) {
      int grant = grantor.grants.find(records.getLong(record, GRANT_ID), records.get(record, LINK));
      records.set(record, LINK, NONE);
      reserveBytes(-records.get(record, RESERVED_BYTES));
      if (grant != NONE) {
        grantor.attachGrant(grant, resultFactory.applyAsInt(key));
      }
    }
  }

  /** Attaches the grants of up to {@code maxKeyCount} keys. Returns whether any may remain. */
  boolean attachOldestGrants(int maxKeyCount) {
    int endRecord = Math.min(records.getSlotLimit(), nextRecord + maxKeyCount);
    for (; nextRecord < endRecord; nextRecord++) {
      if (records.get(nextRecord, LINK) != NONE) {
        attachGrants(copyKey(nextRecord));
      }
    }
    if (nextRecord > 0 && nextRecord == records.getSlotLimit()) {
      nextRecord = 0;
      records = new RecordTable(WIDTH);
      lastRecordsByBucket = new int[0];
      keyPages.clear();
    }
    return records.getSlotLimit() > 0;
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  private void reserveBytes(int byteCount) {
    reservedBytes += byteCount;
    manager.budget.dependencyBytes += byteCount;
  }
}
