package dev.pulsecache.bridge;

import java.util.concurrent.CompletableFuture;

/** The connections to an application, in any protocol. Confined to the event loop. */
public interface ApplicationConnections {
  /** Returns for how long the application has had requests and answered none. */
  long getSilenceNs();

  /** Sends a request without effect, and returns whether the application reacts in time. */
  CompletableFuture<Boolean> sendPing();

  /** Makes later requests use new connections. Requests in progress continue. */
  void retireConnections();

  void close();
}
