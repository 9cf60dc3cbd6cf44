package dev.pulsecache.runtime.handler;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.runtime.call.DeadlineList;
import java.util.function.Consumer;

/** A request that missed the cache, or a write, from a link or a local client. Event loop only. */
final class IncomingRequest implements DeadlineList.Operation {
  final HostedEndpoint endpoint;
  final Frame.Request frame;

  private final long deadlineNs;
  private final Consumer<Outcome> responder;
  private boolean isDone;

  IncomingRequest(
      HostedEndpoint endpoint, Frame.Request frame, long deadlineNs, Consumer<Outcome> responder) {
    this.endpoint = endpoint;
    this.frame = frame;
    this.deadlineNs = deadlineNs;
    this.responder = responder;
  }

  @Override
  public long getDeadlineNs() {
    return deadlineNs;
  }

  @Override
  public boolean isDone() {
    return isDone;
  }

  @Override
  public void complete(Outcome outcome) {
    if (!isDone) {
      isDone = true;
      endpoint.counters.recordMiss(outcome);
      responder.accept(outcome);
    }
  }
}
