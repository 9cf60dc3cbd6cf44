package dev.pulsecache.transport;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.FrameSink;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first message in each direction of a link: the identity of its sender.
 *
 * @param stateDirectoryId empty unless the sender belongs to a local cluster
 * @param storeId 0 unless the sender is a replica that knows the id of its store
 * @param wireVersion the highest version that both the sender and this process support
 * @param timestampNs the sender's monotonic clock, for {@link LinkTimestamps}
 * @param shardPeers the id, IP address and link port of each other replica of the sender's shard
 * @param deployment the sender's listed identity; null if its cluster has no store
 * @param learnedStoreId 0 unless the sender is an instance that has reached its store
 */
record Handshake(
    String clusterName,
    String instanceId,
    String stateDirectoryId,
    long storeId,
    int wireVersion,
    long timestampNs,
    List<String> shardPeers,
    @Nullable DeploymentIdentity deployment,
    long learnedStoreId) {
  /** "PULS" in ASCII. */
  private static final int MAGIC = 0x50554C53;

  // A link uses the highest wire version that both sides support.
  private static final int MIN_VERSION = ClusterVersion.OLDEST.getWireVersion();
  private static final int MAX_VERSION = FrameSink.LATEST_WIRE_VERSION;

  private static final int HEADER_BYTES = 8;

  Handshake(String clusterName, String instanceId) {
    this(clusterName, instanceId, "", 0);
  }

  Handshake(String clusterName, String instanceId, String stateDirectoryId, long storeId) {
    this(clusterName, instanceId, stateDirectoryId, storeId, MAX_VERSION, 0, List.of(), null, 0);
  }

  Handshake withTimestamp(long nowNs) {
    return new Handshake(
        clusterName,
        instanceId,
        stateDirectoryId,
        storeId,
        wireVersion,
        nowNs,
        shardPeers,
        deployment,
        learnedStoreId);
  }

  Handshake withShardPeers(List<String> peers) {
    return new Handshake(
        clusterName,
        instanceId,
        stateDirectoryId,
        storeId,
        wireVersion,
        timestampNs,
        peers,
        deployment,
        learnedStoreId);
  }

  Handshake withDeployment(@Nullable DeploymentIdentity identity, long newLearnedStoreId) {
    return new Handshake(
        clusterName,
        instanceId,
        stateDirectoryId,
        storeId,
        wireVersion,
        timestampNs,
        shardPeers,
        identity,
        newLearnedStoreId);
  }

  /** A peer that lacks support for {@code clusterVersion} refuses the result. */
  void encode(ClusterVersion clusterVersion, ByteBuf output) {
    output
        .writeInt(MAGIC)
        .writeByte(clusterVersion.getWireVersion())
        .writeByte(wireVersion)
        .writeShort(0);
    int startIndex = output.writerIndex();
    WirePrimitives.writeString(output, clusterName);
    WirePrimitives.writeString(output, instanceId);
    WirePrimitives.writeString(output, stateDirectoryId);
    output.writeLong(storeId).writeLong(timestampNs).writeByte(shardPeers.size());
    shardPeers.forEach(peer -> WirePrimitives.writeString(output, peer));
    output.writeBoolean(deployment != null);
    if (deployment != null) {
      deployment.encode(output);
    }
    output.writeLong(learnedStoreId);
    output.setShort(startIndex - Short.BYTES, output.writerIndex() - startIndex);
  }

  /** Consumes a handshake, or consumes nothing and returns null if it is incomplete. */
  static @Nullable Handshake decode(ByteBuf input) {
    if (input.readableBytes() < HEADER_BYTES) {
      return null;
    }
    ByteBuf header = input.slice();
    int magic = header.readInt();
    if (magic != MAGIC) {
      throw new WireFormatException(
          "magic number is 0x%08X, expected 0x%08X; the peer uses another protocol or TLS setting"
              .formatted(magic, MAGIC));
    }
    int minVersion = header.readUnsignedByte();
    int maxVersion = header.readUnsignedByte();
    if (minVersion > MAX_VERSION || maxVersion < MIN_VERSION) {
      throw new WireFormatException(
          "the peer supports wire versions %d to %d, and this process %d to %d; upgrade the older one"
              .formatted(minVersion, maxVersion, MIN_VERSION, MAX_VERSION));
    }
    int length =
        WirePrimitives.checkLimit(
            "handshake length", header.readUnsignedShort(), 4 * WireLimits.MAX_STRING_BYTES);
    if (header.readableBytes() < length) {
      return null;
    }
    ByteBuf fields = input.skipBytes(HEADER_BYTES).readSlice(length);
    try {
      return new Handshake(
          readName(fields),
          readName(fields),
          readName(fields),
          fields.readLong(),
          Math.min(maxVersion, MAX_VERSION),
          fields.readLong(),
          Stream.generate(() -> readName(fields)).limit(fields.readUnsignedByte()).toList(),
          fields.isReadable() && fields.readBoolean() ? DeploymentIdentity.decode(fields) : null,
          fields.isReadable() ? fields.readLong() : 0);
    } catch (IndexOutOfBoundsException _) {
      throw new WireFormatException("handshake is truncated at " + length + " bytes");
    }
  }

  /** Names appear in log lines, so control characters are refused. */
  static String readName(ByteBuf input) {
    String name = WirePrimitives.readString(input);
    if (name.chars().anyMatch(Character::isISOControl)) {
      throw new WireFormatException("handshake contains a control character");
    }
    return name;
  }
}
