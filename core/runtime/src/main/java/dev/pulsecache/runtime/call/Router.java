package dev.pulsecache.runtime.call;

/** Chooses the peers for the calls to one service or store shard. Called on the event loop. */
@FunctionalInterface
public interface Router {
  Route createRoute(long routingHash, boolean isWrite);
}
