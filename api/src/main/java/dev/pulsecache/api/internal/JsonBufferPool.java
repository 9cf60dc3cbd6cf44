package dev.pulsecache.api.internal;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.util.BufferRecycler;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.core.util.RecyclerPool;

/**
 * The buffers of all mappers. Most values are coded on one event loop, which takes the same buffers
 * each time, so they stay in the processor's cache. Jackson's own pool returns the least recently
 * used ones, and allocates a queue node for each use. Thread-safe.
 */
final class JsonBufferPool implements RecyclerPool<BufferRecycler> {
  static final JsonBufferPool INSTANCE = new JsonBufferPool();

  private static final long serialVersionUID = 1;

  private final transient AtomicReference<@Nullable BufferRecycler> first = new AtomicReference<>();
  private final RecyclerPool<BufferRecycler> others = JsonRecyclerPools.newConcurrentDequePool();

  private JsonBufferPool() {}

  @Override
  public BufferRecycler acquirePooled() {
    BufferRecycler buffers = first.getAndSet(null);
    return buffers != null ? buffers : others.acquirePooled();
  }

  @Override
  public void releasePooled(BufferRecycler buffers) {
    if (!first.compareAndSet(null, buffers)) {
      others.releasePooled(buffers);
    }
  }

  private Object readResolve() {
    return INSTANCE;
  }
}
