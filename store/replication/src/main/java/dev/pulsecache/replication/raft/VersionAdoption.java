package dev.pulsecache.replication.raft;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.replication.disk.DataDirectory;
import dev.pulsecache.replication.network.PeerNetwork;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps the cluster version of a foreign disk from spreading, because a finalization cannot be
 * undone. A disk's version counts only once its replica has been admitted to the group. Confined to
 * the event loop.
 */
final class VersionAdoption {
  private final DataDirectory directory;
  private final PeerNetwork network;
  private final Consumer<ClusterVersion> listener;

  /** What each peer has announced on its current connection. */
  private final Map<String, ClusterVersion> peerVersions = new HashMap<>();

  private ClusterVersion confirmedVersion = ClusterVersion.OLDEST;

  VersionAdoption(DataDirectory directory, PeerNetwork network, Consumer<ClusterVersion> listener) {
    this.directory = directory;
    this.network = network;
    this.listener = listener;
  }

  /** Implements {@link dev.pulsecache.replication.ReplicatedLog#getConfirmedVersion}. */
  ClusterVersion getConfirmedVersion() {
    return confirmedVersion;
  }

  /** Implements {@link dev.pulsecache.replication.ReplicatedLog#raiseClusterVersion}. */
  void raiseVersion(ClusterVersion version) throws IOException {
    if (!directory.getClusterVersion().isAtLeast(version)) {
      writeVersion(version);
    }
    if (!confirmedVersion.isAtLeast(version)) {
      confirmedVersion = version;
      listener.accept(version);
    }
  }

  void recordPeerVersion(String peerId, ClusterVersion version) {
    peerVersions.put(peerId, version);
  }

  /** Call this before any data of {@code peerId} is accepted. */
  void adoptPeerVersion(String peerId) throws IOException {
    raiseVersion(peerVersions.getOrDefault(peerId, ClusterVersion.OLDEST));
  }

  void confirmDirectoryVersion() throws IOException {
    raiseVersion(directory.getClusterVersion());
  }

  /** Returns a directory without entries to the version that this process has been told. */
  void discardDirectoryVersion() throws IOException {
    if (directory.getClusterVersion() != confirmedVersion) {
      writeVersion(confirmedVersion);
    }
  }

  private void writeVersion(ClusterVersion version) throws IOException {
    directory.writeClusterVersion(version);
    network.announceVersion();
  }
}
