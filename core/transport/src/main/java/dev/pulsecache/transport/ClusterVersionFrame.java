package dev.pulsecache.transport;

import dev.pulsecache.protocol.ClusterVersion;
import io.netty.buffer.ByteBuf;
import java.util.Optional;

/** The frame with which either side of a link announces its {@link ClusterVersion}. */
final class ClusterVersionFrame {
  private static final int HEADER = FrameHeader.encode(FrameHeader.CLUSTER_VERSION, 1);

  private ClusterVersionFrame() {}

  static void writeVersion(ClusterVersion version, ByteBuf output) {
    output.writeInt(HEADER).writeByte(version.getNumber());
  }

  static boolean isNextIn(ByteBuf input) {
    return input.readableBytes() >= FrameHeader.BYTES
        && input.getInt(input.readerIndex()) == HEADER;
  }

  /** Consumes the frame, or consumes nothing and returns empty if it is incomplete. */
  static Optional<ClusterVersion> readVersion(ByteBuf input) {
    if (input.readableBytes() == FrameHeader.BYTES) {
      return Optional.empty();
    }
    int number = input.skipBytes(FrameHeader.BYTES).readUnsignedByte();
    return Optional.of(
        ClusterVersion.findVersion(ClusterVersion::getNumber, number)
            .orElseThrow(() -> new WireFormatException("unknown cluster version " + number)));
  }
}
