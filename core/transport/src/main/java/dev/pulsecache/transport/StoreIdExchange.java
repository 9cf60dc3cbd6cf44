package dev.pulsecache.transport;

import io.netty.buffer.ByteBuf;

/**
 * The store ids that the two instances of one link have learned. Equal addresses of replicas may
 * belong to two private networks, so they do not prove that both use one store. An instance may
 * learn its id after the handshake, and therefore announces it before its next frame. Confined to
 * the event loop.
 */
final class StoreIdExchange {
  private static final int HEADER = FrameHeader.encode(FrameHeader.STORE_ID, Long.BYTES);

  // Each starts with the id of a handshake, in which 0 means unknown.
  long sentStoreId;
  long peerStoreId;

  void writeIfChanged(long storeId, ByteBuf output) {
    if (storeId != sentStoreId) {
      sentStoreId = storeId;
      output.writeInt(HEADER).writeLong(storeId);
    }
  }

  /** Returns whether {@code input} starts with an id, which is consumed if it is complete. */
  boolean readStoreId(ByteBuf input) {
    if (input.readableBytes() < FrameHeader.BYTES || input.getInt(input.readerIndex()) != HEADER) {
      return false;
    }
    if (input.readableBytes() >= FrameHeader.BYTES + Long.BYTES) {
      peerStoreId = input.skipBytes(FrameHeader.BYTES).readLong();
    }
    return true;
  }
}
