package dev.pulsecache.protocol.manager;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.StorePosition;
import dev.pulsecache.protocol.origin.OriginLog;
import dev.pulsecache.protocol.origin.OriginRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * R10: delays the writes of a term until no lease of an earlier term matters.
 *
 * <p>A link is registered in the log before it is served a read. A new leader therefore knows every
 * link on which its predecessors may still be believed. It waits until the holders have retired all
 * of them, or else until the predecessors' leases have passed.
 *
 * <p>A leader with another value version would contradict those leases without any write. It logs
 * its version only after the same wait, so a successor repeats a wait that was interrupted.
 */
final class LinkRegistry {
  /** Stands for the links of lost entries. No holder retires it. */
  private static final long UNKNOWN_LINK_ID = 0;

  private final Manager manager;
  private final OriginLog log;
  private final LongLinkedOpenHashSet inheritedLinkIds;
  private final long inheritedWaitNs;
  private final long ownWaitNs;
  private final long inheritedValueVersion;
  private final List<Runnable> valueVersionListeners = new ArrayList<>();

  /** No lease of an earlier term began after this time. */
  private final long startNs;

  private final List<Runnable> waitingWrites = new ArrayList<>();
  private final Map<GrantorLink, List<Runnable>> waitingReadsByLink = new HashMap<>();

  // The next record.
  private final List<GrantorLink> addedLinks = new ArrayList<>();
  private final LongArrayList removedLinkIds = new LongArrayList();

  private boolean isCommitting;
  private boolean isValueVersionLogged;

  LinkRegistry(Manager manager, OriginLog log) {
    OriginRecord inherited = log.getState().exportRecord();
    LeaseSettings settings = manager.settings;
    this.manager = manager;
    this.log = log;
    this.inheritedLinkIds = new LongLinkedOpenHashSet(inherited.addedLinkIds());
    this.inheritedValueVersion = inherited.valueVersion();
    this.isValueVersionLogged = inheritedValueVersion == log.getValueVersion();
    this.ownWaitNs = addDrift(settings.leaseDurationNs());
    this.inheritedWaitNs =
        Math.max(
            inherited.successorWaitNs(),
            log.mayHaveLostEntries() ? addDrift(settings.getPredecessorLeaseNs()) : 0);
    if (log.mayHaveLostEntries()) {
      inheritedLinkIds.add(UNKNOWN_LINK_ID);
    }
    // Members that have lost entries may also have forgotten a leadership check.
    long silenceNs = log.mayHaveLostEntries() ? 0 : log.getPredecessorSilenceNs();
    this.startNs = manager.clock.getMonotonicNs() - silenceNs;
  }

  private long addDrift(long durationNs) {
    return (long) Math.ceil(durationNs / (1 - manager.settings.maxClockDrift()));
  }

  boolean hasPredecessorLapsed() {
    return inheritedLinkIds.isEmpty();
  }

  /** Returns whether every change is committed. */
  boolean isIdle() {
    return !isCommitting;
  }

  void runWhenPredecessorLapsed(Runnable write) {
    if (hasPredecessorLapsed()) {
      write.run();
    } else {
      waitingWrites.add(write);
    }
  }

  boolean isValueVersionLogged() {
    return isValueVersionLogged;
  }

  void runWhenValueVersionLogged(Runnable action) {
    if (isValueVersionLogged) {
      action.run();
    } else {
      valueVersionListeners.add(action);
    }
  }

  /** Registers {@code link} if necessary, and runs {@code read} once that is committed. */
  void runWhenRegistered(GrantorLink link, Runnable read) {
    link.hasNewRead = true;
    if (link.isRegistered) {
      read.run();
    } else if (link.holderLinkId == null) {
      link.close("a read preceded the IDENTIFY frame");
    } else if (!link.isClosed) {
      if (!waitingReadsByLink.containsKey(link)) {
        waitingReadsByLink.put(link, new ArrayList<>());
        addedLinks.add(link);
        removedLinkIds.rem(link.holderLinkId); // A record applies its removals last.
        manager.runBeforeFlush(this::commitChanges);
      }
      waitingReadsByLink.get(link).add(read);
    }
  }

  /** Call it when the holder of {@code link} can no longer serve any of its grants. */
  void removeLink(GrantorLink link) {
    if (link.isRegistered || waitingReadsByLink.containsKey(link)) {
      link.isRegistered = false;
      removedLinkIds.add(requireNonNull(link.holderLinkId).longValue());
    }
  }

  void retireLink(long linkId) {
    if (inheritedLinkIds.remove(linkId)) {
      removedLinkIds.add(linkId);
      if (hasPredecessorLapsed()) {
        waitingWrites.forEach(Runnable::run);
        waitingWrites.clear();
      }
    }
  }

  void tick(long nowNs) {
    while (!inheritedLinkIds.isEmpty() && nowNs - startNs > inheritedWaitNs) {
      retireLink(inheritedLinkIds.firstLong());
    }
    commitChanges();
  }

  private void commitChanges() {
    if (!isCommitting && !(addedLinks.isEmpty() && removedLinkIds.isEmpty())) {
      commitRecord(() -> {});
    }
  }

  /**
   * Commits the pending changes, and the wait that the leases of this term impose on a successor.
   */
  void commitRecord(Runnable onApplied) {
    List<GrantorLink> links = List.copyOf(addedLinks);
    var record =
        new OriginRecord(
            new StorePosition(log.getTermId(), 0),
            hasPredecessorLapsed() ? log.getValueVersion() : inheritedValueVersion,
            hasPredecessorLapsed() ? ownWaitNs : Math.max(inheritedWaitNs, ownWaitNs),
            links.stream().mapToLong(link -> requireNonNull(link.holderLinkId)).toArray(),
            removedLinkIds.toLongArray());
    addedLinks.clear();
    removedLinkIds.clear();
    isCommitting = true;
    log.commitRecord(record, () -> manager.runStep(() -> handleCommit(record, links, onApplied)));
  }

  private void handleCommit(OriginRecord record, List<GrantorLink> links, Runnable onApplied) {
    isCommitting = false;
    onApplied.run();
    if (record.valueVersion() == log.getValueVersion()) {
      isValueVersionLogged = true;
      valueVersionListeners.forEach(Runnable::run);
      valueVersionListeners.clear();
    }
    for (GrantorLink link : links) {
      link.isRegistered = true;
      requireNonNull(waitingReadsByLink.remove(link)).forEach(Runnable::run);
    }
    commitChanges();
  }
}
