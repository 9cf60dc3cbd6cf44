package dev.pulsecache.runtime.handler;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.admission.CongestionSource;
import dev.pulsecache.runtime.call.TraceSpan;
import org.jspecify.annotations.Nullable;

/** A request from another instance. Event loop only. */
final class PeerRequest extends IncomingRequest {
  /** A notice of a queue waits until this age for the response, with which it shares a packet. */
  private static final long MAX_DEFERRED_NOTICE_AGE_NS = 100_000_000;

  final @Nullable TraceSpan span;

  private final InboundLinks.CallerLink link;
  private boolean hasDeferredNotice;
  private int deferredSourceId;

  PeerRequest(
      HostedEndpoint endpoint,
      Frame.Request frame,
      long arrivalNs,
      InboundLinks.CallerLink link,
      @Nullable TraceSpan span) {
    super(endpoint, frame, arrivalNs);
    this.span = span;
    this.link = link;
    if (!endpoint.isWrite()) {
      link.pendingReadsById.put(frame.requestId(), this);
    }
  }

  @Override
  public boolean isAbandoned() {
    return !link.isOpen();
  }

  @Override
  boolean shouldSave() {
    return frame.kind() == RequestKind.READ || super.shouldSave();
  }

  @Override
  void sendOutcome(Outcome outcome) {
    if (span != null) {
      span.endWithOutcome(outcome, endpoint.isWrite());
    }
    link.pendingReadsById.remove(frame.requestId());
    sendDeferredNotice();
    link.sendResponse(frame, outcome);
  }

  @Override
  void sendCongestionNotice(int sourceId) {
    if (CongestionSource.isStall(sourceId) || sourceId == CongestionSource.OVERLOAD) {
      link.sendCongestionNotice(frame, sourceId);
    } else if (hasDeferredNotice) {
      // One of the two notices is of this kind, which has every effect of the other.
      deferredSourceId = CongestionSource.QUEUE;
    } else {
      hasDeferredNotice = true;
      deferredSourceId = sourceId;
      link.deferNotice(this);
    }
  }

  /** Sends the deferred notice if the request is old enough, and returns whether it is sent. */
  boolean checkNoticeSent(long nowNs) {
    if (nowNs - arrivalNs >= MAX_DEFERRED_NOTICE_AGE_NS) {
      sendDeferredNotice();
    }
    return !hasDeferredNotice;
  }

  private void sendDeferredNotice() {
    if (hasDeferredNotice) {
      hasDeferredNotice = false;
      link.sendCongestionNotice(frame, deferredSourceId);
    }
  }
}
