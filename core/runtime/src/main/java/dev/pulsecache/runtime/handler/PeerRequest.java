package dev.pulsecache.runtime.handler;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.RequestKind;

/** A request from another instance. Event loop only. */
final class PeerRequest extends IncomingRequest {
  private final InboundLinks.CallerLink link;

  PeerRequest(
      HostedEndpoint endpoint, Frame.Request frame, long arrivalNs, InboundLinks.CallerLink link) {
    super(endpoint, frame, arrivalNs);
    this.link = link;
  }

  @Override
  boolean shouldSave() {
    return frame.kind() == RequestKind.READ || super.shouldSave();
  }

  @Override
  void sendOutcome(Outcome outcome) {
    link.sendResponse(frame, outcome);
  }

  @Override
  void sendCongestionNotice(int sourceId) {
    link.sendCongestionNotice(frame, sourceId);
  }
}
