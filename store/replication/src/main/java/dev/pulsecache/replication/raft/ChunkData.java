package dev.pulsecache.replication.raft;

/** The bytes of a received snapshot chunk, which must not stay in memory as long as the chunk. */
final class ChunkData {
  private byte[] bytes;

  ChunkData(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns the bytes and drops the reference to them. */
  byte[] takeBytes() {
    byte[] result = bytes;
    bytes = new byte[0];
    return result;
  }
}
