package dev.pulsecache.store;

import dev.pulsecache.protocol.OriginManager;
import dev.pulsecache.protocol.OriginRead;
import dev.pulsecache.protocol.WriteBarrier;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Orders a batch's invalidation relative to its commit. Every order but {@link #STRICT} serves
 * stale results and exists only for comparison, so no configuration file can select one.
 */
public interface WriteOrder {
  /** Invalidates, waits for the acknowledgements, then commits (R4). */
  WriteOrder STRICT =
      (manager, keys, nextValues, onReady) -> {
        WriteBarrier barrier = manager.beginWrite(keys, nextValues, onReady);
        return new Guard() {
          @Override
          public void markProposed() {
            barrier.markProposed();
          }

          @Override
          public void release() {
            barrier.release();
          }
        };
      };

  /**
   * Starts a batch that changes {@code keys}; see {@link OriginManager#beginWrite}.
   *
   * @param onReady allows the proposal; may be run before this method returns
   */
  Guard beginWrite(
      OriginManager manager,
      List<byte[]> keys,
      IntFunction<@Nullable OriginRead> nextValues,
      Runnable onReady);

  /** Receives the progress of one batch. */
  interface Guard {
    /** Called just before the batch is proposed. */
    void markProposed();

    /** Called after the batch was applied and its replies were enqueued. */
    void release();
  }
}
