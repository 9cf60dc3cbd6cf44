package dev.pulsecache.bench.load;

import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.config.Address;
import org.jspecify.annotations.Nullable;

/** One HTTP request. Confined to the event loop of its {@link GatewayClient}. */
final class Attempt {
  /** Receives exactly one outcome. */
  interface Listener {
    void handleReply(Event.Reply reply, Address gateway);

    void handleFailure(Failure failure, long sentNs);
  }

  final Invocation invocation;
  final Listener listener;
  final long deadlineNs;

  /** The latest try to reach a gateway. */
  @Nullable GatewayRequest request;

  /** Set just before the request is written. */
  long sentNs;

  int connectFailureCount;

  Attempt(Invocation invocation, Listener listener, long deadlineNs) {
    this.invocation = invocation;
    this.listener = listener;
    this.deadlineNs = deadlineNs;
  }
}
