package dev.pulsecache.bench.process;

import dev.pulsecache.protocol.OriginManager;
import dev.pulsecache.protocol.OriginRead;
import dev.pulsecache.store.WriteOrder;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** MuCache's order: commit, acknowledge, then invalidate without waiting. */
final class AsyncWriteOrder implements WriteOrder {
  @Override
  public Guard beginWrite(
      OriginManager manager,
      List<byte[]> keys,
      IntFunction<@Nullable OriginRead> nextValues,
      Runnable onReady) {
    onReady.run();
    return new Guard() {
      @Override
      public void markProposed() {}

      @Override
      public void release() {
        manager.beginWrite(keys, () -> {}).release();
      }
    };
  }
}
