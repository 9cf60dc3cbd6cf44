package dev.pulsecache.runtime.handler;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.runtime.admission.CongestionSource;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.RetainedBodies;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Holds the large responses of one link while its socket is backlogged. Small responses and control
 * frames therefore wait behind one large response at most, unless they form a backlog themselves,
 * and the send queue never overflows. Event loop only.
 */
public final class ResponsePacer {
  private static final int MAX_BACKLOG_BYTES = 256 << 10;

  /** Above one large response and its backlog, so that smaller responses still pass those. */
  private static final int MAX_MEDIUM_BACKLOG_BYTES = 12 << 20;

  /** Holding a smaller response would save little. */
  public static final int MIN_HELD_BYTES = 256;

  private static final long POLL_INTERVAL_NS = 1_000_000;

  /** A fast link sends a response within one ordinary interval, and would then be idle. */
  private static final long FAST_POLL_INTERVAL_NS = 100_000;

  /** A link whose backlog lasts longer is not fast. */
  private static final long FAST_POLL_DURATION_NS = 3_000_000;

  /** Bounds the time that one link takes from the loop. */
  private static final long MAX_POLL_DURATION_NS = 2_000_000;

  /** A response that queues behind an older one than this is reported to its entry service. */
  private static final long CONGESTION_DELAY_NS = 10_000_000;

  private record HeldResponse(long startNs, long deadlineNs, BooleanConsumer sender) {}

  private final Link link;
  private final IoLoop loop;
  private final Clock clock;
  private final Queue<HeldResponse> heldResponses = new ArrayDeque<>();
  private long backlogStartNs;

  public ResponsePacer(Link link, IoLoop loop, Clock clock) {
    this.link = link;
    this.loop = loop;
    this.clock = clock;
  }

  public static boolean isLarge(int bodyBytes) {
    return bodyBytes >= RetainedBodies.MIN_BODY_BYTES;
  }

  /** Returns whether a large response must be held. */
  public boolean isBacklogged() {
    return !heldResponses.isEmpty() || link.getQueuedBytes() >= MAX_BACKLOG_BYTES;
  }

  /** Returns whether a response of {@code bodyBytes} must be held. */
  public boolean mustHold(int bodyBytes) {
    return isLarge(bodyBytes)
        ? isBacklogged()
        : bodyBytes >= MIN_HELD_BYTES && link.getQueuedBytes() >= MAX_MEDIUM_BACKLOG_BYTES;
  }

  /**
   * Calls {@code sender} once: with true when it is the response's turn, or with false when the
   * link has closed or the request has timed out.
   */
  public void holdResponse(Frame.Request request, BooleanConsumer sender) {
    long nowNs = clock.getMonotonicNs();
    if (heldResponses.isEmpty()) {
      backlogStartNs = nowNs;
      loop.schedule(this::sendHeldResponses, FAST_POLL_INTERVAL_NS);
    } else if (nowNs - heldResponses.element().startNs > CONGESTION_DELAY_NS) {
      link.send(new Frame.Congestion(request.requestId(), CongestionSource.QUEUE));
    }
    heldResponses.add(new HeldResponse(nowNs, nowNs + request.timeoutNs(), sender));
  }

  private void sendHeldResponses() {
    long startNs = clock.getMonotonicNs();
    while (!heldResponses.isEmpty()) {
      long nowNs = clock.getMonotonicNs();
      boolean isAwaited = link.isOpen() && nowNs < heldResponses.element().deadlineNs;
      if (nowNs - startNs > MAX_POLL_DURATION_NS) {
        loop.schedule(this::sendHeldResponses, POLL_INTERVAL_NS);
        return;
      }
      if (isAwaited && link.getQueuedBytes() >= MAX_BACKLOG_BYTES) {
        boolean isFast = nowNs - backlogStartNs < FAST_POLL_DURATION_NS;
        loop.schedule(this::sendHeldResponses, isFast ? FAST_POLL_INTERVAL_NS : POLL_INTERVAL_NS);
        return;
      }
      backlogStartNs = nowNs;
      heldResponses.remove().sender.accept(isAwaited);
    }
  }
}
