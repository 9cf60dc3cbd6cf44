package dev.pulsecache.protocol.manager;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.pulsecache.protocol.CallKey;
import it.unimi.dsi.fastutil.HashCommon;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of records by call, chained through the records themselves. Against a {@code
 * ConcurrentHashMap}, that saves two objects per record and two dependent loads per hit.
 *
 * <p>Only the manager's thread changes the table, and any thread may read it. A reader misses a
 * record only if another one of its chain is unlinked under it, and a miss is always safe. The
 * budget bounds the number of records, so the table is never resized.
 */
final class CallIndex {
  /** The seed keeps clients from choosing arguments that collide. No result depends on it. */
  private static final Hasher64 HASHER = Hashing.komihash5_0(new SecureRandom().nextLong());

  private static final int BUDGET_BYTES_PER_BUCKET = 256;
  private static final int MAX_BUCKET_COUNT = 1 << 26;

  private final AtomicReferenceArray<@Nullable CallRecord> buckets;

  CallIndex(long budgetBytes) {
    buckets =
        new AtomicReferenceArray<>(
            Math.clamp(budgetBytes / BUDGET_BYTES_PER_BUCKET, 1, MAX_BUCKET_COUNT));
  }

  @Nullable CallRecord find(CallKey key) {
    return find(
        computeHash(key.getEndpoint(), key.getArgument()), key.getEndpoint(), key.getArgument());
  }

  private @Nullable CallRecord find(int hash, String endpoint, byte[] argument) {
    CallRecord record = buckets.get(getBucket(hash));
    while (record != null
        && !(record.indexHash == hash
            && record.endpoint.equals(endpoint)
            && Arrays.equals(record.argument, argument))) {
      record = record.nextInBucket;
    }
    return record;
  }

  /** Adds a record that has never been indexed. Returns the one that it displaces, or null. */
  @Nullable CallRecord put(CallRecord record) {
    record.indexHash = computeHash(record.endpoint, record.argument);
    CallRecord displaced = find(record.indexHash, record.endpoint, record.argument);
    if (displaced == null) {
      record.nextInBucket = buckets.get(getBucket(record.indexHash));
      buckets.set(getBucket(record.indexHash), record);
    } else {
      record.nextInBucket = displaced.nextInBucket;
      replaceLink(displaced, record);
    }
    return displaced;
  }

  /** Removes {@code record}, unless another has displaced it. */
  void remove(CallRecord record) {
    replaceLink(record, record.nextInBucket);
  }

  /** Makes the link to {@code record}, if there is one, lead to {@code target}. */
  private void replaceLink(CallRecord record, @Nullable CallRecord target) {
    int bucket = getBucket(record.indexHash);
    CallRecord previous = null;
    for (CallRecord other = buckets.get(bucket);
        !record.equals(other);
        other = other.nextInBucket) {
      if (other == null) {
        return;
      }
      previous = other;
    }
    if (previous == null) {
      buckets.set(bucket, target);
    } else {
      previous.nextInBucket = target;
    }
    record.nextInBucket = null; // A stale handle must not retain the bodies of others.
  }

  private int getBucket(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * buckets.length()) >>> Integer.SIZE);
  }

  private static int computeHash(String endpoint, byte[] argument) {
    return HASHER.hashBytesToInt(argument) ^ HashCommon.mix(endpoint.hashCode());
  }
}
