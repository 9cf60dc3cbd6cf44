package dev.pulsecache.transport;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a deployment by its store, since production and staging may have the same cluster
 * file. {@link Deployment} explains the two forms.
 *
 * @param replicas one entry for each replica of shard 0 that is known: "ID HOST PORT" in the listed
 *     form, and "ID STORE_ID DIGEST" in the reported form
 */
public record DeploymentIdentity(List<String> replicas) {
  /**
   * Requires equal entries for a majority of the replicas, and for at least two. A minority of the
   * addresses may have passed to another deployment.
   */
  public boolean matches(DeploymentIdentity other) {
    return replicas.stream().distinct().filter(other.replicas::contains).count()
        > Math.max(1, Math.max(replicas.size(), other.replicas.size()) / 2);
  }

  /** Writes the length of the fields, and the fields. */
  void encode(ByteBuf output) {
    int startIndex = output.writeShort(0).writerIndex();
    output.writeByte(replicas.size());
    replicas.forEach(replica -> WirePrimitives.writeString(output, replica));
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
          Stream.generate(() -> Handshake.readName(fields))
              .limit(fields.readUnsignedByte())
              .toList());
    } catch (IndexOutOfBoundsException _) {
      throw new WireFormatException("deployment identity is truncated");
    }
  }

  @Override
  public String toString() {
    return "the store replicas " + replicas;
  }
}
