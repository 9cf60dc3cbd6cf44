package dev.pulsecache.runtime.handler;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.runtime.admission.AdmissionController;
import dev.pulsecache.runtime.call.Failures;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that enters the cluster at this instance. Event loop only. */
final class ClientRequest extends IncomingRequest implements AdmissionController.Request {
  private final Dispatcher dispatcher;

  /** Cleared with the answer, because a handler that outlasts its deadline retains this request. */
  private Consumer<Outcome> responder;

  private AdmissionController.@Nullable Permit permit;

  ClientRequest(
      HostedEndpoint endpoint,
      Frame.Request frame,
      long arrivalNs,
      Dispatcher dispatcher,
      Consumer<Outcome> responder) {
    super(endpoint, frame, arrivalNs);
    this.dispatcher = dispatcher;
    this.responder = responder;
  }

  @Override
  public void startWork(AdmissionController.Permit grantedPermit) {
    permit = grantedPermit;
    dispatcher.submit(this);
  }

  @Override
  public void refuseWork() {
    complete(Failures.SHED);
  }

  @Override
  void sendOutcome(Outcome outcome) {
    responder.accept(outcome);
    responder = _ -> {};
    if (permit != null) {
      permit.finishRequest(outcome.status());
    }
  }

  @Override
  void sendCongestionNotice(int sourceId) {
    requireNonNull(permit).recordCongestion(sourceId);
  }
}
