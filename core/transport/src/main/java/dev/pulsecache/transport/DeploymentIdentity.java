package dev.pulsecache.transport;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a deployment by its store, since production and staging may have the same cluster
 * file. {@link Deployment} explains the two forms.
 *
 * @param storeId 0 in the listed form, and while the store is not created
 * @param replicaAddresses "ID HOST PORT" for replicas of shard 0
 */
public record DeploymentIdentity(long storeId, List<String> replicaAddresses) {
  /** One address is no evidence, because it may have passed to another deployment. */
  public boolean matches(DeploymentIdentity other) {
    return storeId == other.storeId
        && replicaAddresses.stream().distinct().filter(other.replicaAddresses::contains).count()
            > 1;
  }

  /** Writes the length of the fields, and the fields. */
  void encode(ByteBuf output) {
    int startIndex = output.writeShort(0).writerIndex();
    output.writeLong(storeId).writeByte(replicaAddresses.size());
    replicaAddresses.forEach(address -> WirePrimitives.writeString(output, address));
    output.setShort(startIndex - Short.BYTES, output.writerIndex() - startIndex);
  }

  /** Consumes an identity, or consumes nothing and returns null if it is incomplete. */
  static @Nullable DeploymentIdentity decode(ByteBuf input) {
    if (input.readableBytes() < Short.BYTES
        || input.readableBytes() < Short.BYTES + input.getUnsignedShort(input.readerIndex())) {
      return null;
    }
    ByteBuf fields = input.readSlice(input.readUnsignedShort());
    try {
      return new DeploymentIdentity(
          fields.readLong(),
          Stream.generate(() -> Handshake.readName(fields))
              .limit(fields.readUnsignedByte())
              .toList());
    } catch (IndexOutOfBoundsException _) {
      throw new WireFormatException("deployment identity is truncated");
    }
  }

  @Override
  public String toString() {
    return "store %016x at %s".formatted(storeId, replicaAddresses);
  }
}
