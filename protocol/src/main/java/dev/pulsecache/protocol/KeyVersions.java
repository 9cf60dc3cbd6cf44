package dev.pulsecache.protocol;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Experiment: invalidation by store key in place of invalidation by grant. A response carries the
 * hashes of the keys beneath it, and is valid while the version of each is. It handles neither
 * faults nor cycles between services.
 */
final class KeyVersions {
  static final class Version {
    final long hash;
    final List<UpstreamLink> holders = new ArrayList<>(0);
    volatile boolean isInvalid;
    int lastUnion;

    Version(long hash) {
      this.hash = hash;
    }
  }

  private static final class Revocation {
    final List<Runnable> listeners = new ArrayList<>(1);
    int unacknowledgedCount;
  }

  private final Manager manager;
  private final Long2ObjectOpenHashMap<Version> versions = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Revocation> revocations = new Long2ObjectOpenHashMap<>();
  private int unionCount;

  KeyVersions(Manager manager) {
    this.manager = manager;
  }

  static long hashKey(byte[] key) {
    return com.dynatrace.hash4j.hashing.Hashing.komihash5_0().hashBytesToLong(key)
        & 0x0FFF_FFFF_07FF_FFFFL;
  }

  Version[] resolve(long[] hashes) {
    Version[] resolved = new Version[hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      resolved[index] = versions.computeIfAbsent(hashes[index], Version::new);
    }
    return resolved;
  }

  Version[] computeUnion(List<CachedResponse> entries) {
    if (entries.size() == 1) {
      return entries.getFirst().versions;
    }
    unionCount++;
    List<Version> union = new ArrayList<>();
    for (CachedResponse entry : entries) {
      for (Version version : entry.versions) {
        if (version.lastUnion != unionCount) {
          version.lastUnion = unionCount;
          union.add(version);
        }
      }
    }
    return union.toArray(Version[]::new);
  }

  static long[] addHolder(Version[] granted, UpstreamLink link) {
    long[] hashes = new long[granted.length];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] = granted[index].hash;
      if (!granted[index].holders.contains(link)) {
        granted[index].holders.add(link);
      }
    }
    return hashes;
  }

  void invalidate(long hash, Runnable onAcknowledged) {
    Version version = versions.remove(hash);
    if (version != null) {
      version.isInvalid = true;
      for (UpstreamLink link : version.holders) {
        if (!link.isClosed) {
          link.enqueueInvalidation(hash);
          revocations.computeIfAbsent(hash, _ -> new Revocation()).unacknowledgedCount++;
        }
      }
    }
    Revocation revocation = revocations.get(hash);
    if (revocation == null) {
      onAcknowledged.run();
    } else {
      revocation.listeners.add(onAcknowledged);
    }
  }

  void acknowledge(long[] hashes) {
    for (long hash : hashes) {
      Revocation revocation = revocations.get(hash);
      if (revocation != null && --revocation.unacknowledgedCount == 0) {
        revocations.remove(hash).listeners.forEach(Runnable::run);
      }
    }
  }
}
