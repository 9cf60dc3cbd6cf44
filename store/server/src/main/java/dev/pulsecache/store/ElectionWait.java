package dev.pulsecache.store;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.transport.LinkListener;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;

/**
 * Holds the probes of clients that search for the leader, until this replica serves or {@link
 * Shard#PROBE_WAIT_NS} has passed. They learn of a leader at once without polling often. Event loop
 * only.
 */
final class ElectionWait {
  private record HeldProbe(long deadlineNs, BooleanSupplier isLinkOpen, Frame.Request request) {}

  private final Clock clock;

  /** At most one per link, oldest first. */
  private final SequencedMap<LinkListener, HeldProbe> probes = new LinkedHashMap<>();

  private boolean isServing;

  ElectionWait(Clock clock) {
    this.clock = clock;
  }

  LinkListener wrapListener(BooleanSupplier isLinkOpen, LinkListener listener) {
    return new LinkListener() {
      @Override
      public void onFrame(Frame frame) {
        if (!isServing
            && frame instanceof Frame.Request request
            && Shard.isProbe(request)
            && !probes.containsKey(listener)) {
          long deadlineNs = clock.getMonotonicNs() + Shard.PROBE_WAIT_NS;
          probes.put(listener, new HeldProbe(deadlineNs, isLinkOpen, request));
        } else {
          listener.onFrame(frame);
        }
      }

      @Override
      public void onClosed(String reason) {
        probes.remove(listener);
        listener.onClosed(reason);
      }
    };
  }

  /**
   * Call it in every loop iteration.
   *
   * @param isNowServing whether this replica accepts reads and writes
   */
  void releaseProbes(boolean isNowServing) {
    isServing = isNowServing;
    while (!probes.isEmpty()
        && (isServing || clock.getMonotonicNs() >= probes.firstEntry().getValue().deadlineNs)) {
      var entry = probes.pollFirstEntry();
      if (entry.getValue().isLinkOpen.getAsBoolean()) {
        entry.getKey().onFrame(entry.getValue().request);
      }
    }
  }
}
