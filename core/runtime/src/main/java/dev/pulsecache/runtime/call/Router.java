package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.RequestKind;

/** Chooses the peers for the calls to one service or store shard. Called on the event loop. */
@FunctionalInterface
public interface Router {
  Route createRoute(long routingHash, RequestKind kind);

  /** Returns the route of a saved read that replaces an entry of another link (R16). */
  default Route createResendRoute(long routingHash) {
    return createRoute(routingHash, RequestKind.READ);
  }
}
