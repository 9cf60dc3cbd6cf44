package dev.pulsecache.store;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.transport.LinkListener;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Holds requests briefly after the shard has lost its leader. Clients then learn of the successor
 * as soon as there is one, and their retries do not slow the election. Event loop only.
 */
final class ElectionWait {
  static final long MAX_WAIT_NS = 500_000_000;
  private static final long MAX_HELD_BYTES = 16 << 20;
  private static final int REQUEST_OVERHEAD_BYTES = 128;

  private final Clock clock;
  private final Queue<Runnable> heldRequests = new ArrayDeque<>();
  private long heldBytes;
  private boolean hadLeader;
  private boolean isHolding;
  private long deadlineNs;

  ElectionWait(Clock clock) {
    this.clock = clock;
  }

  LinkListener wrapListener(BooleanSupplier isLinkOpen, LinkListener listener) {
    return new LinkListener() {
      @Override
      public void onFrame(Frame frame) {
        if (isHolding && heldBytes < MAX_HELD_BYTES && frame instanceof Frame.Request request) {
          heldBytes += REQUEST_OVERHEAD_BYTES + request.key().getArgument().length;
          heldRequests.add(
              () -> {
                if (isLinkOpen.getAsBoolean()) {
                  listener.onFrame(request);
                }
              });
        } else {
          listener.onFrame(frame);
        }
      }

      @Override
      public void onClosed(String reason) {
        listener.onClosed(reason);
      }
    };
  }

  /**
   * Call it in every loop iteration.
   *
   * @param hasLeader whether this replica serves reads or can name another leader
   */
  void updateLeader(boolean hasLeader) {
    if (hadLeader && !hasLeader) {
      isHolding = true;
      deadlineNs = clock.getMonotonicNs() + MAX_WAIT_NS;
    } else if (isHolding && (hasLeader || clock.getMonotonicNs() >= deadlineNs)) {
      isHolding = false;
      heldBytes = 0;
      while (!heldRequests.isEmpty()) {
        heldRequests.remove().run();
      }
    }
    hadLeader = hasLeader;
  }
}
