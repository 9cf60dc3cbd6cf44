package dev.pulsecache.runtime.handler;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.runtime.call.TraceSpan;
import org.jspecify.annotations.Nullable;

/** A request from another instance. Event loop only. */
final class PeerRequest extends IncomingRequest {
  final @Nullable TraceSpan span;

  private final InboundLinks.CallerLink link;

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
    link.sendResponse(frame, outcome);
  }

  @Override
  void sendCongestionNotice(int sourceId) {
    link.sendCongestionNotice(frame, sourceId);
  }
}
