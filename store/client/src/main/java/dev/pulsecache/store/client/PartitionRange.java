package dev.pulsecache.store.client;

import dev.pulsecache.transport.FieldCodec;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The partitions from {@code start}, inclusive, to {@code end}, exclusive, and their shard.
 *
 * @param version 0 on the initial shard; each move gives the partitions a higher one
 */
public record PartitionRange(int start, int end, int shardIndex, int version) {
  public static byte[] encodeList(List<PartitionRange> ranges) {
    return FieldCodec.encodeMessage(
        output -> FieldCodec.writeList(output, ranges, PartitionRange::writeTo));
  }

  public static List<PartitionRange> decodeList(byte[] message) {
    return FieldCodec.decodeMessage(
        message, input -> FieldCodec.readList(input, PartitionRange::readFrom));
  }

  public static PartitionRange readFrom(ByteBuf input) {
    return new PartitionRange(input.readInt(), input.readInt(), input.readInt(), input.readInt());
  }

  public void writeTo(ByteBuf output) {
    output.writeInt(start).writeInt(end).writeInt(shardIndex).writeInt(version);
  }

  public boolean contains(int partition) {
    return partition >= start && partition < end;
  }

  public boolean overlaps(PartitionRange other) {
    return start < other.end && other.start < end;
  }

  public int getPartitionCount() {
    return end - start;
  }

  PartitionRange withBounds(int newStart, int newEnd) {
    return new PartitionRange(newStart, newEnd, shardIndex, version);
  }
}
