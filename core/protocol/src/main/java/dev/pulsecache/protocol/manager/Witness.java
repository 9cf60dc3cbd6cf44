package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Frame;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R24: answers the peers of another process on this host. It reports the exit of that process at
 * once, so that its callers suspend their entries. When every caller in its record has confirmed
 * that, it reports that nothing derived from the process's grants is servable.
 */
final class Witness {
  private static final class Subject {
    final List<GrantorLink> askers = new ArrayList<>();

    /** The callers' links that are not confirmed, or null until the process has exited. */
    @Nullable LongSet pendingLinkIds;

    void notifyAsker(GrantorLink asker) {
      if (pendingLinkIds != null) {
        asker.send(new Frame.ExitNotice(/* isReleased= */ pendingLinkIds.isEmpty()));
      }
    }
  }

  final ExitRegistry registry;

  private final Long2ObjectMap<Subject> subjectsByProcessId = new Long2ObjectLinkedOpenHashMap<>();

  Witness(ExitRegistry registry) {
    this.registry = registry;
  }

  void handleQuery(GrantorLink asker, long processId) {
    Subject subject = subjectsByProcessId.computeIfAbsent(processId, _ -> new Subject());
    subject.askers.add(asker);
    subject.notifyAsker(asker);
    checkExit(processId, subject);
  }

  void handleConfirmation(Frame.SuspensionDone confirmation) {
    Subject subject = subjectsByProcessId.get(confirmation.processId());
    if (subject != null
        && subject.pendingLinkIds != null
        && subject.pendingLinkIds.remove(confirmation.linkId())
        && subject.pendingLinkIds.isEmpty()) {
      subject.askers.forEach(subject::notifyAsker);
    }
  }

  /** A process's sockets can close before its exit shows, so the check is repeated. */
  void tick() {
    subjectsByProcessId
        .values()
        .removeIf(
            subject -> {
              subject.askers.removeIf(asker -> asker.isClosed);
              return subject.askers.isEmpty();
            });
    subjectsByProcessId.forEach(this::checkExit);
  }

  private void checkExit(long processId, Subject subject) {
    long[] linkIds =
        subject.pendingLinkIds == null ? registry.findCallerLinksIfExited(processId) : null;
    if (linkIds != null) {
      subject.pendingLinkIds = new LongOpenHashSet(linkIds);
      subject.askers.forEach(subject::notifyAsker);
    }
  }
}
