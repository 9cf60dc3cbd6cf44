package dev.pulsecache.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.FillCause;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Diagnostics;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.ExternalReadTracker;
import dev.pulsecache.runtime.diagnostics.AwaitedHolder;
import dev.pulsecache.runtime.diagnostics.CallExplanation;
import dev.pulsecache.runtime.diagnostics.WrittenKey;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.runtime.integration.ProxiedRequest;
import dev.pulsecache.transport.IoLoop;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Explains the cache of a {@link ServiceNode}. Methods block, so the event loop must not call them.
 */
public final class NodeDiagnostics {
  private final ServiceNode node;
  private final IoLoop loop;
  private final ExternalReadTracker externalReads;

  public NodeDiagnostics(ServiceNode node) {
    this.node = node;
    this.loop = node.transport.getLoop();
    this.externalReads = node.caller.getExternalReads();
  }

  public List<AwaitedHolder> listAwaitedHolders() {
    return loop.submit(() -> AwaitedHolder.listHolders(node.manager, CallKey::getEndpoint)).join();
  }

  public List<WrittenKey> listWrittenKeys() {
    return WrittenKey.countSamples(loop.submit(node.manager::listWriteSamples).join());
  }

  /** Describes a read. If it is not cached, this executes it to find out why. */
  public CallExplanation explainCall(HostedEndpoint endpoint, CallKey key) {
    Object request =
        ProxiedRequest.matchesArgument(key.getArgument())
            ? ProxiedRequest.CODEC.decode(key.getArgument()).decodeRequest(endpoint.getEndpoint())
            : endpoint.getEndpoint().getRequestCodec().decode(key.getArgument());
    String state = node.manager.findResult(key) != null ? "cached" : executeRead(endpoint, key);
    List<CallExplanation.Dependency> dependencies =
        loop.submit(() -> Diagnostics.listDependencies(node.manager, key)).join().stream()
            .map(
                dependency ->
                    new CallExplanation.Dependency(
                        dependency.key().getEndpoint(),
                        Base64.getEncoder().encodeToString(dependency.key().getArgument()),
                        dependency.grantorName(),
                        externalReads.findLabel(dependency.key())))
            .distinct()
            .toList();
    String requestText =
        request instanceof byte[] bytes ? "(" + bytes.length + " bytes)" : String.valueOf(request);
    return new CallExplanation(endpoint.getName() + " " + requestText, state, dependencies);
  }

  private String executeRead(HostedEndpoint endpoint, CallKey key) {
    if (node.caller.getAuditor().hasFailed(endpoint.getName())) {
      return "not cached: the audit found that the handler has an untracked input";
    }
    if (endpoint.getEmbeddedOptions() != null) {
      return endpoint.getEmbeddedOptions().missExplainer().apply(key.getArgument());
    }
    var future = new CompletableFuture<Outcome>();
    long timeoutNs = node.getConfig().requestTimeout().toNanos();
    String detail =
        externalReads.captureDetail(
            traceContext -> {
              node.invoke(endpoint, key, timeoutNs, traceContext, future::complete);
              future.join();
            });
    if (!(future.join() instanceof Outcome.Unsaved unsaved)) {
      return endpoint.getMode() == CacheMode.SHADOW || node.manager.findResult(key) == null
          ? "tracked but not served: shadow mode or a passed expiry, here or below"
          : "cached now; it was not, because "
              + describeCause(((CachedResponse) future.join()).getFillCause());
    }
    return "not cached: "
        + (unsaved.status().isCacheable()
            ? describeReason(unsaved.reason()) + (detail.isEmpty() ? "" : ": " + detail)
            : unsaved.status() + ", " + new String(unsaved.body(), UTF_8));
  }

  /** Returns the phrase that {@code pulse explain} prints for {@code reason}. */
  public static String describeReason(UnsavedReason reason) {
    return switch (reason) {
      case NOT_REQUESTED ->
          "results of this endpoint are rarely reused, so few are saved, or the call was an audit";
      case NONDETERMINISTIC -> "this handler or one below it calls markUncacheable()";
      case UNTRACKED_INPUT -> "this handler or one below it has an untracked input";
      case ERROR -> "a call below it failed, timed out or was never joined";
      case INVALIDATED -> "a dependency was invalidated while the handler ran";
      case WRITE_IN_PROGRESS -> "a store key that it reads is being written";
      case LEASE_BEHIND -> "the link to a dependency is new or late";
      case TOO_HIGH -> "its chain of calls is too deep";
      case OUT_OF_BUDGET -> "it does not fit in a memory budget";
      case DISABLED ->
          "caching is off or in shadow mode, the result has expired, or an instance is draining, here or below";
      case STORE_UNAVAILABLE -> "the store does not answer, so the database is read uncached";
      case UNTRACKED_TABLE -> "a query, here or below, reads a table that is not tracked";
      case UNTRACKED_FUNCTION -> "a query, here or below, calls a function that is not tracked";
      case UNTRACKED_STATEMENT -> "a SQL statement, here or below, is not a trackable query";
      case UNTRACKED_SESSION -> "a database session, here or below, is not protected by grants";
      case DATABASE_DETACHED -> "a database, here or below, is not attached to this cluster";
      case ROUTE -> "the sidecar lists the path as neither cacheable nor constant";
      case NO_TRACKED_INPUT -> "the sidecar saw no input, and the path is not constant";
      case UNMARKED_RESPONSE -> "the response lacks Pulse-Cacheable: V for the last PUT /version/V";
      case CREDENTIALS -> "the request has credentials, and the response states no lifetime";
      case REQUEST_DIRECTIVE -> "the request's Cache-Control prohibits it";
      case RESPONSE_DIRECTIVE -> "the response's Cache-Control or Vary prohibits it";
      case SET_COOKIE -> "the response sets a cookie";
      case STALE_ON_ARRIVAL -> "the response's lifetime has passed or is malformed";
      case STATUS_CODE -> "the response's status code needs an explicit lifetime";
    };
  }

  public static String describeCause(FillCause cause) {
    return switch (cause) {
      case UNKNOWN -> "an instance of an earlier version invalidated it";
      case NEW -> "this instance remembers no earlier result of the call";
      case WRITTEN -> "a write changed a key that it had read, here or below";
      case EXPIRED -> "its expiry had passed";
      case EVICTED -> "this instance had dropped it for lack of memory or of reuse";
      case DEPENDENCY_EVICTED -> "a callee or a store leader had evicted what it depends on";
      case SHADOW -> "it is tracked but never served, because of shadow mode here or below";
      case CLEARED -> "a mode change, a reload or a drain had cleared it, here or below";
      case LINK_LOST -> "the link to a dependency was late, closed or idle, here or below";
    };
  }
}
