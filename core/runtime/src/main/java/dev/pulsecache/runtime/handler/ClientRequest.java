package dev.pulsecache.runtime.handler;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.admission.AdmissionController;
import dev.pulsecache.runtime.admission.EndpointQueue;
import dev.pulsecache.runtime.admission.Permit;
import dev.pulsecache.runtime.admission.RequestCriticality;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.transport.IoLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that enters the cluster at this instance. Event loop only. */
final class ClientRequest extends IncomingRequest implements AdmissionController.Request {
  private final Dispatcher dispatcher;

  // Cleared with the answer, because both refer to the client's connection, and a handler that
  // outlasts its deadline retains this request.
  private ClientOptions options;
  private Consumer<Outcome> responder;

  private @Nullable Permit permit;

  ClientRequest(
      HostedEndpoint endpoint,
      Frame.Request frame,
      long arrivalNs,
      ClientOptions options,
      Dispatcher dispatcher,
      Consumer<Outcome> responder) {
    super(endpoint, frame, arrivalNs);
    this.options = options;
    this.dispatcher = dispatcher;
    this.responder = responder;
  }

  /** Callable on any thread. The wait for {@code loop} counts as a wait for admission. */
  void requestAdmission(IoLoop loop) {
    EndpointQueue queue = endpoint.getAdmissionQueue(options);
    queue.announceRequest();
    if (loop.inEventLoop()) {
      queue.admitRequest(this, arrivalNs, frame.timeoutNs());
    } else {
      loop.execute(() -> queue.admitRequest(this, arrivalNs, frame.timeoutNs()));
    }
  }

  @Override
  int getCriticalityRank() {
    Criticality criticality = options.criticality();
    return criticality == null
        ? super.getCriticalityRank()
        : RequestCriticality.getRank(criticality);
  }

  @Override
  boolean isReplay() {
    return options.isReplay();
  }

  /** A write has its effect without a client. */
  @Override
  public boolean isAbandoned() {
    return !endpoint.isWrite() && options.hasClosed().getAsBoolean();
  }

  @Override
  public void startWork(Permit grantedPermit) {
    permit = grantedPermit;
    grantedPermit.recordLocalDelay(endpoint.queueDelay.getQueueDelayNs());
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
    options = new ClientOptions(options.criticality(), () -> true);
    if (permit != null) {
      permit.finishRequest(outcome.status());
    }
  }

  @Override
  void sendCongestionNotice(int sourceId) {
    requireNonNull(permit).recordCongestion(sourceId);
  }
}
