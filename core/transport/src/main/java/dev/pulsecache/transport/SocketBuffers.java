package dev.pulsecache.transport;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;

/**
 * Reuses a few buffers per event loop for socket reads and writes, which nearly always release them
 * in the same iteration. The loop holds one reference to each, so a buffer with no other is free.
 */
final class SocketBuffers extends AbstractByteBufAllocator {
  static final ByteBufAllocator ALLOCATOR =
      Boolean.getBoolean("pulse.reuseBuffers") ? new SocketBuffers() : ByteBufAllocator.DEFAULT;

  static final int BUFFER_COUNT = 32;
  private static final int BUFFER_BYTES = 32 * 1024;

  private SocketBuffers() {
    super(true);
  }

  @Override
  public ByteBuf ioBuffer(int initialCapacity) {
    return directBuffer(initialCapacity);
  }

  @Override
  public ByteBuf directBuffer(int initialCapacity) {
    if (initialCapacity <= BUFFER_BYTES && Thread.currentThread() instanceof LoopThread thread) {
      for (int index = 0; index < BUFFER_COUNT; index++) {
        ByteBuf buffer = thread.socketBuffers[index];
        if (buffer == null) {
          buffer =
              new UnpooledUnsafeDirectByteBuf(
                  ByteBufAllocator.DEFAULT, BUFFER_BYTES, Integer.MAX_VALUE);
          thread.socketBuffers[index] = buffer;
        }
        if (buffer.refCnt() == 1) {
          return buffer.clear().capacity(BUFFER_BYTES).retain();
        }
      }
    }
    return ByteBufAllocator.DEFAULT.directBuffer(initialCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return ByteBufAllocator.DEFAULT.heapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return ByteBufAllocator.DEFAULT.directBuffer(initialCapacity, maxCapacity);
  }
}
