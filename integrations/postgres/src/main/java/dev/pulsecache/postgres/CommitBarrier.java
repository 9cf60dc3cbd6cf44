package dev.pulsecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.runtime.store.ExternalKeys;
import dev.pulsecache.runtime.store.StoreClient;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/**
 * The write barrier that one transaction has passed: nothing derived from its changed rows is
 * cached, or will be until the barrier is released. A barrier that is never released is removed
 * about two seconds after its transaction ends. Thread-safe.
 */
public final class CommitBarrier {
  private static final int HEADER_FIELD_COUNT = 3;

  private final BlockResolver resolver;
  private final StoreClient client;
  private final Block block;
  private final String receipt;

  private CommitBarrier(BlockResolver resolver, StoreClient client, Block block, String receipt) {
    this.resolver = resolver;
    this.client = client;
    this.block = block;
    this.receipt = receipt;
  }

  /**
   * Blocks the keys in {@code changes}, and waits until no result derived from them is servable.
   */
  static CommitBarrier blockChanges(
      BlockResolver resolver, StoreClient client, StoreWriter store, String changes) {
    long[] fields = Arrays.stream(changes.split(" ", -1)).mapToLong(Long::parseLong).toArray();
    if (fields.length <= HEADER_FIELD_COUNT) {
      throw new IllegalArgumentException(
          "changes is not a result of pulse.get_changes(): " + changes);
    }
    var block = new Block(fields[0], UUID.randomUUID().toString(), fields[1], fields[2]);
    List<Key<byte[]>> keys =
        Arrays.stream(fields, HEADER_FIELD_COUNT, fields.length)
            .mapToObj(key -> ExternalKeys.KEYS.getKey(block.sourceId(), key))
            .toList();
    resolver.watchSource(block.sourceId(), client);
    store.commit(block.createInsertion(keys));
    return new CommitBarrier(resolver, client, block, computeDigest(changes));
  }

  private static String computeDigest(String changes) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(changes.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }

  /** Returns the argument of {@code pulse.confirm_barrier}, without which the commit is refused. */
  public String getReceipt() {
    return receipt;
  }

  /**
   * Lets the rows be cached again, without blocking. Call it only after {@code COMMIT} or {@code
   * ROLLBACK} has <em>succeeded</em>: after an exception, the commit may still be in progress.
   */
  public void release() {
    resolver.deleteBlock(client, block);
  }

  /** Releases the barrier if PostgreSQL says that the transaction has ended. Always safe. */
  public void releaseIfEnded() throws SQLException {
    resolver.deleteIfEnded(client, block);
  }
}
