package dev.pulsecache.sidecar;

import dev.pulsecache.bridge.RequestContexts;
import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.runtime.ServiceNode;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Finds the request to which an outbound operation belongs. Confined to the event loop. */
record ContextResolver(
    ServiceNode node,
    RequestContexts contexts,
    boolean allowMissingContext,
    @Nullable ProxyUsers users) {
  /** The context of work that belongs to no request. */
  static final String DETACHED_TOKEN = "none";

  /** Throws {@link ProblemException} to refuse the operation. */
  RequestContext resolveContext(@Nullable String token, InetSocketAddress clientAddress) {
    if (token == null) {
      if (!allowMissingContext) {
        throw createMissingContextProblem();
      }
      contexts.markAllUncacheable();
    } else if (!token.equals(DETACHED_TOKEN)) {
      return contexts.getContext(token);
    }
    if (users != null) {
      users.checkClient(clientAddress, /* permitsStartingApplication= */ false);
    }
    return new RequestContext(node.createDetachedContext(), true);
  }

  static ProblemException createMissingContextProblem() {
    return new ProblemException(
        428,
        "Forward the Pulse-Context header of the request being handled; outside a request, send Pulse-Context: none");
  }
}
