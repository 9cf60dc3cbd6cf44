package dev.pulsecache.store.client;

import dev.pulsecache.runtime.call.LimitExceededException;

/** The store's size limits, which both the client and the leader check. */
public final class StoreLimits {
  /** The limit of an encoded key or prefix. */
  public static final int MAX_KEY_BYTES = 4096;

  /** The limit of a value, and of an update function's argument and reply. */
  public static final int MAX_VALUE_BYTES = 4 << 20;

  /** The limit of one encoded write, with all of its keys and values. */
  public static final int MAX_WRITE_BYTES = 8 << 20;

  /** The limit of the operations of one atomic batch. */
  public static final int MAX_BATCH_OPERATIONS = 10_000;

  /** The limit of one shard's encoded answer to a prefix scan. */
  public static final int MAX_SCAN_BYTES = 8 << 20;

  private StoreLimits() {}

  /** Throws {@link LimitExceededException} if {@code size} exceeds {@code limit}. */
  public static void checkSize(String field, long size, int limit) {
    if (size > limit) {
      throw new LimitExceededException(field, size, limit);
    }
  }

  static void checkKey(byte[] key) {
    checkSize("key length in bytes", key.length, MAX_KEY_BYTES);
  }
}
