package dev.pulsecache.transport;

import dev.pulsecache.protocol.ClusterVersion;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** The frame with which either side of a link announces its {@link ClusterVersion}. */
final class ClusterVersionFrame {
  private static final int HEADER = FrameHeader.encode(FrameHeader.CLUSTER_VERSION, 1);

  private ClusterVersionFrame() {}

  static void writeVersion(ClusterVersion version, ByteBuf output) {
    output.writeInt(HEADER).writeByte(version.getNumber());
  }

  /** Returns whether {@code input} starts with this frame, which is consumed if it is complete. */
  static boolean readVersion(ByteBuf input, Consumer<ClusterVersion> consumer) {
    if (input.readableBytes() < FrameHeader.BYTES || input.getInt(input.readerIndex()) != HEADER) {
      return false;
    }
    if (input.readableBytes() > FrameHeader.BYTES) {
      int number = input.skipBytes(FrameHeader.BYTES).readUnsignedByte();
      consumer.accept(
          ClusterVersion.findVersion(ClusterVersion::getNumber, number)
              .orElseThrow(() -> new WireFormatException("unknown cluster version " + number)));
    }
    return true;
  }
}
