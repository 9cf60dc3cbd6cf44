package dev.pulsecache.replication.disk;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The ids by which the replicas of a group recognize each other's data. Each start of a replica
 * generates one. Its high half orders the starts of that replica, and its low half is random.
 *
 * @param localIds the starts on this data that a peer may know as the latest
 * @param peerIds the latest known start of each peer
 */
public record StartIds(List<UUID> localIds, Map<String, UUID> peerIds) {
  public static final StartIds EMPTY = new StartIds(List.of(), Map.of());

  private static final String LOCAL_KEY = "start";
  private static final String PEER_KEY_PREFIX = "start.";

  /** Reads the output of {@link #formatLines}. */
  public static StartIds parseLines(String text) {
    List<UUID> localIds = new ArrayList<>();
    Map<String, UUID> peerIds = new TreeMap<>();
    for (String line : text.lines().toList()) {
      String[] fields = line.split("=", 2);
      UUID id = UUID.fromString(fields[1]);
      if (fields[0].equals(LOCAL_KEY)) {
        localIds.add(id);
      } else {
        peerIds.put(fields[0].substring(PEER_KEY_PREFIX.length()), id);
      }
    }
    return new StartIds(localIds, peerIds);
  }

  /** Returns the local ids among the lines of {@code text}. */
  static StartIds findLocalIds(String text) {
    return parseLines(
        text.lines().filter(line -> line.startsWith(LOCAL_KEY + "=")).collect(joining("\n")));
  }

  public long getStartNumber() {
    return localIds.isEmpty() ? 0 : localIds.getLast().getMostSignificantBits();
  }

  /** Returns the number of the latest known start of any replica, or 0. */
  public long getLatestKnownNumber() {
    return peerIds.values().stream()
        .mapToLong(UUID::getMostSignificantBits)
        .reduce(getStartNumber(), Math::max);
  }

  public String formatLines() {
    var text = new StringBuilder();
    localIds.forEach(id -> text.append(LOCAL_KEY + "=" + id + "\n"));
    peerIds.forEach((peerId, id) -> text.append(PEER_KEY_PREFIX + peerId + "=" + id + "\n"));
    return text.toString();
  }

  public StartIds withPeerId(String peerId, UUID startId) {
    Map<String, UUID> copy = new TreeMap<>(peerIds);
    copy.put(peerId, startId);
    return new StartIds(localIds, copy);
  }
}
