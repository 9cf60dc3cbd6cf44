package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.transport.ForwardingLink;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Link;
import java.util.ArrayList;
import java.util.List;

/**
 * A caller's link that keeps its socket writes half a transit time apart. Frames in between share
 * the next write, and their answers mostly share one too. A host that is short of packets therefore
 * gets fewer as its queue grows, at a small share of the latency that the calls have anyway. The
 * order of frames is kept. Event loop only. See journal/write-batching.md.
 */
final class BatchingLink extends ForwardingLink {
  /** Below this, a timer costs more than the writes that it saves. */
  private static final long MIN_INTERVAL_NS = 500_000;

  private static final long MAX_TRANSIT_NS = 40_000_000;
  private static final int SMOOTHING_DIVISOR = 8;

  // Held frames are outside the link's flow control, so they must be few and small.
  private static final int MAX_HELD_FRAME_COUNT = 64;
  private static final int MAX_HELD_ARGUMENT_BYTES = 1024;

  private final IoLoop loop;
  private final Clock clock;
  private final List<Frame> heldFrames = new ArrayList<>();
  private long meanTransitNs;
  private long nextWriteNs;

  /** Whether this iteration of the loop writes to the socket anyway. */
  private boolean isBatchOpen;

  BatchingLink(Link link, IoLoop loop, Clock clock) {
    super(link);
    this.loop = loop;
    this.clock = clock;
    this.nextWriteNs = clock.getMonotonicNs();
  }

  void recordTransit(long transitNs) {
    meanTransitNs += (Math.min(transitNs, MAX_TRANSIT_NS) - meanTransitNs) / SMOOTHING_DIVISOR;
    if (!isUnixSocket()) {
      loop.recordTransit(transitNs);
    }
  }

  private long getIntervalNs() {
    return isUnixSocket() ? 0 : meanTransitNs / 2;
  }

  @Override
  public void send(Frame frame) {
    if (heldFrames.isEmpty() && (isBatchOpen || getIntervalNs() < MIN_INTERVAL_NS)) {
      super.send(frame);
      return;
    }
    heldFrames.add(frame);
    long delayNs = nextWriteNs - clock.getMonotonicNs();
    if (delayNs <= 0 || heldFrames.size() == MAX_HELD_FRAME_COUNT || mustSendNow(frame)) {
      sendHeldFrames();
    } else if (heldFrames.size() == 1) {
      loop.schedule(this::sendHeldFrames, delayNs);
    }
  }

  /** The timeout of a held write would not include a pause of this process. */
  private static boolean mustSendNow(Frame frame) {
    return frame instanceof Frame.Request request
        && (request.kind() == RequestKind.WRITE
            || request.key().getArgument().length > MAX_HELD_ARGUMENT_BYTES);
  }

  private void sendHeldFrames() {
    if (!heldFrames.isEmpty()) {
      heldFrames.forEach(super::send);
      heldFrames.clear();
      nextWriteNs = clock.getMonotonicNs() + getIntervalNs();
      isBatchOpen = true;
      loop.requestFlush(() -> isBatchOpen = false);
    }
  }

  @Override
  public void close(String reason) {
    sendHeldFrames();
    super.close(reason);
  }
}
