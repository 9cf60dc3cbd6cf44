package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.LogPosition;
import dev.pulsecache.replication.disk.StartIds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What recovery reads from a data directory. */
final class ModelDisk {
  final String id;
  final List<UUID> localIds = new ArrayList<>();
  final Map<String, UUID> peerIds = new HashMap<>();
  List<String> writes = List.of();
  LogPosition lastEntry = new LogPosition(0, 0);
  int memberCount;
  boolean isOriginal = true;

  ModelDisk(String id, int memberCount) {
    this.id = id;
    this.memberCount = memberCount;
  }

  ModelDisk createCopy() {
    var copy = new ModelDisk(id, memberCount);
    copy.localIds.addAll(localIds);
    copy.peerIds.putAll(peerIds);
    copy.copyLog(this);
    copy.isOriginal = isOriginal;
    return copy;
  }

  void copyLog(ModelDisk source) {
    writes = source.writes;
    lastEntry = source.lastEntry;
  }

  /** Registers a start at {@code time} with {@code quorum}, which includes this disk. */
  void registerStart(long time, Collection<ModelDisk> quorum) {
    localIds.add(new UUID(time, id.hashCode()));
    Map<String, UUID> latestIds = new HashMap<>();
    for (ModelDisk disk : quorum) {
      disk.peerIds.forEach(
          (peerId, startId) -> latestIds.merge(peerId, startId, ModelDisk::selectLater));
      if (!disk.localIds.isEmpty()) {
        latestIds.merge(disk.id, disk.localIds.getLast(), ModelDisk::selectLater);
      }
    }
    for (ModelDisk disk : quorum) {
      disk.peerIds.putAll(latestIds);
      disk.peerIds.remove(disk.id);
    }
  }

  void appendWrite(String write, int term) {
    List<String> newWrites = new ArrayList<>(writes);
    newWrites.add(write);
    writes = newWrites;
    lastEntry = new LogPosition(term, writes.size());
  }

  IncarnationHandshake.State getState(IncarnationHandshake.Phase phase) {
    @Nullable UUID joinedId = localIds.isEmpty() ? null : localIds.getLast();
    return new IncarnationHandshake.State(
        id, phase, new StartIds(List.copyOf(localIds), Map.copyOf(peerIds)), joinedId);
  }

  private static UUID selectLater(UUID first, UUID second) {
    return first.compareTo(second) < 0 ? second : first;
  }
}
