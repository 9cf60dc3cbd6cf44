package dev.pulsecache.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.transport.FieldCodec;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;

/**
 * By peer, a committed log index that the peer has reported as synced. Committed entries are never
 * truncated, so a peer that later starts with a shorter log has an old copy of its disk.
 */
public record PeerIndexes(Map<String, Long> indexesByPeerId) {
  public static final PeerIndexes EMPTY = new PeerIndexes(Map.of());

  public long getIndex(String peerId) {
    return indexesByPeerId.getOrDefault(peerId, 0L);
  }

  public PeerIndexes withIndex(String peerId, long index) {
    Map<String, Long> copy = new HashMap<>(indexesByPeerId);
    copy.put(peerId, index);
    return new PeerIndexes(copy);
  }

  public void encode(ByteBuf output) {
    output.writeInt(indexesByPeerId.size());
    indexesByPeerId.forEach(
        (peerId, index) -> {
          FieldCodec.writeBytes(output, peerId.getBytes(UTF_8));
          output.writeLong(index);
        });
  }

  public static PeerIndexes decode(ByteBuf input) {
    Map<String, Long> indexes = new HashMap<>();
    for (int count = input.readInt(); count > 0; count--) {
      indexes.put(new String(FieldCodec.readBytes(input), UTF_8), input.readLong());
    }
    return new PeerIndexes(indexes);
  }
}
