package dev.pulsecache.transport;

import static io.netty.handler.codec.ByteToMessageDecoder.COMPOSITE_CUMULATOR;
import static io.netty.handler.codec.ByteToMessageDecoder.MERGE_CUMULATOR;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.handler.codec.ByteToMessageDecoder;

/**
 * Merges the reads of small frames, which decode fastest from one buffer, and chains those of a
 * large one. Merging would copy that at each doubling, into buffers that Netty does not pool.
 */
enum FrameCumulator implements ByteToMessageDecoder.Cumulator {
  INSTANCE;

  private static final int MIN_CHAINED_BYTES = 64 << 10;

  @Override
  public ByteBuf cumulate(ByteBufAllocator allocator, ByteBuf previous, ByteBuf input) {
    if (previous instanceof CompositeByteBuf chain) {
      chain.discardReadComponents();
    }
    if (previous.readableBytes() >= MIN_CHAINED_BYTES) {
      // A short read would retain its whole buffer.
      boolean isShort = input.readableBytes() < input.capacity() / 2;
      return COMPOSITE_CUMULATOR.cumulate(
          allocator, previous, isShort ? moveBytes(allocator, input) : input);
    }
    return MERGE_CUMULATOR.cumulate(
        allocator,
        previous instanceof CompositeByteBuf ? moveBytes(allocator, previous) : previous,
        input);
  }

  private static ByteBuf moveBytes(ByteBufAllocator allocator, ByteBuf source) {
    ByteBuf copy = allocator.directBuffer(source.readableBytes()).writeBytes(source);
    source.release();
    return copy;
  }
}
