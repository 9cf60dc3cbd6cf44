package dev.pulsecache.runtime.handler;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Outcome;
import java.util.function.Consumer;

/** A request that enters the cluster at this instance. Event loop only. */
final class ClientRequest extends IncomingRequest {
  /** Whether it counts against its endpoint's {@link ConcurrencyLimit}. */
  boolean isAdmitted;

  long admittedNs;
  long intervalNumber;

  /** Whether the limit has recorded it as delayed or as timely. */
  boolean isSampled;

  boolean hasMetQueue;
  boolean hasMetLocalQueue;
  int congestionSourceId;

  private final EntryAdmission admission;
  private final Consumer<Outcome> responder;

  ClientRequest(
      HostedEndpoint endpoint,
      Frame.Request frame,
      long arrivalNs,
      EntryAdmission admission,
      Consumer<Outcome> responder) {
    super(endpoint, frame, arrivalNs);
    this.admission = admission;
    this.responder = responder;
  }

  @Override
  void sendOutcome(Outcome outcome) {
    responder.accept(outcome);
    if (isAdmitted) {
      admission.finishRequest(this, outcome);
    }
  }

  @Override
  void reportLocalCongestion(int sourceId) {
    hasMetLocalQueue = true;
    super.reportLocalCongestion(sourceId);
  }

  @Override
  void sendCongestionNotice(int sourceId) {
    hasMetQueue = true;
    congestionSourceId = sourceId;
    endpoint.entryLimit.watchRequest(this);
  }
}
