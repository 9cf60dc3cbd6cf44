package dev.pulsecache.grpc;

/**
 * What a channel or a server accepts. A call that may exceed a limit is repeated as plain gRPC, so
 * that the transport refuses it with its own status.
 */
public record SizeLimits(int maxMessageBytes, int maxMetadataBytes) {
  /** Those of grpc-java. */
  static final SizeLimits DEFAULT = new SizeLimits(4 << 20, 8 << 10);

  SizeLimits withMessageBytes(int byteCount) {
    return new SizeLimits(byteCount, maxMetadataBytes);
  }

  SizeLimits withMetadataBytes(int byteCount) {
    return new SizeLimits(maxMessageBytes, byteCount);
  }
}
