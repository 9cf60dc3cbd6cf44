package dev.pulsecache.store.backup;

import dev.pulsecache.store.client.KeyValue;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The leader of one shard, as a backup uses it. A view is its rows at one instant.
 *
 * <p>Opening a view pauses the shard's writes. If every shard is still paused when the last view
 * has opened, the views together are the whole store at that instant. A future fails with {@link
 * IllegalStateException} if the replica cannot do what is asked. Thread-safe.
 */
public interface BackupSource {
  /** Pauses writes for at most a second, and returns the id of a new view. */
  CompletableFuture<Long> openView();

  /** Ends the pause. Succeeds only if the shard has committed no write since the view opened. */
  CompletableFuture<Boolean> resumeWrites(long viewId);

  /**
   * Returns the next rows in key order. An empty list ends the view. {@code afterKey} must not
   * decrease between calls.
   */
  CompletableFuture<List<KeyValue>> readRows(long viewId, byte[] afterKey);
}
