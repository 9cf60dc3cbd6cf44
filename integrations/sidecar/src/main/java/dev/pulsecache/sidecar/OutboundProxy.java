package dev.pulsecache.sidecar;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.http.Outcomes;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.http.server.RequestTarget;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.transport.IoLoop;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Serves the application's version declarations, and its calls, store operations and PostgreSQL
 * operations, each in the context of the request that caused it. Confined to the event loop.
 */
record OutboundProxy(
    IoLoop loop,
    int port,
    ContextResolver resolver,
    ApplicationVersion version,
    ServiceCalls services,
    StoreOperations store,
    @Nullable PostgresOperations postgres) {
  private static final Logger logger = LoggerFactory.getLogger(OutboundProxy.class);

  private static final String VERSION_PREFIX = "/version/";

  void handleExchange(HttpExchange exchange) {
    String uri = resolveUri(exchange);
    if (uri.startsWith(VERSION_PREFIX)) {
      handleDeclaration(exchange, uri);
    } else {
      handleOperation(exchange, uri);
    }
  }

  /** A client with http_proxy set sends even the requests for this proxy in absolute form. */
  private String resolveUri(HttpExchange exchange) {
    String uri = exchange.getRequest().uri();
    AbsoluteTarget url = AbsoluteTarget.parse(uri);
    return url != null && isOwnAuthority(url.authority()) ? url.originForm() : uri;
  }

  /** Needs no context header: a page of another origin cannot send PUT without a preflight. */
  private void handleDeclaration(HttpExchange exchange, String uri) {
    exchange.checkLoopbackHost();
    if (!exchange.getRequest().method().equals(HttpMethod.PUT)) {
      throw new ProblemException(405, "/version/V accepts PUT").withHeader("Allow", "PUT");
    }
    ProxyUsers users = resolver.users();
    if (users != null) {
      users.checkClient(exchange.getClientAddress(), /* permitsStartingApplication= */ true);
    }
    RequestTarget target = RequestTarget.parse(uri);
    if (!target.parameters().isEmpty()) {
      throw new ProblemException(400, "/version/V takes no query");
    }
    var _ =
        CompletableFuture.completedFuture(target.path().substring(VERSION_PREFIX.length()))
            .thenCompose(version::declareVersion)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    Messages.sendResponse(exchange, HttpMessage.createResponse(200, List.of()), "");
                  } else {
                    exchange.sendProblem(convertFailure(failure, /* hasRequestEnded= */ false));
                  }
                },
                this::runOnLoop);
  }

  private void handleOperation(HttpExchange exchange, String uri) {
    String token = exchange.getRequest().headers().get(Messages.CONTEXT_HEADER);
    RequestContext context;
    try {
      context = resolveContext(exchange, token);
    } catch (ProblemException refusal) {
      resolver.contexts().markAllUncacheable(); // The application may answer with a fallback.
      throw refusal;
    }
    context.hasInput = true;
    context.pendingOperationCount++;
    var _ =
        CompletableFuture.completedFuture(context)
            .thenCompose(_ -> startOperation(context, exchange, uri))
            .whenCompleteAsync(
                (response, failure) -> {
                  context.pendingOperationCount--;
                  if (token == null) {
                    resolver.contexts().markAllUncacheable();
                  }
                  if (failure != null || exchange.hasClientClosed()) {
                    context.markFailed();
                  }
                  if (failure == null) {
                    Messages.sendResponse(exchange, Messages.removeMarker(response), "");
                  } else {
                    exchange.sendProblem(convertFailure(failure, context.isClosed));
                  }
                },
                this::runOnLoop);
  }

  private RequestContext resolveContext(HttpExchange exchange, @Nullable String token) {
    if (exchange.getRequest().uri().startsWith("/")) {
      exchange.checkLoopbackHost();
    }
    // A page of another origin cannot set the header without a CORS preflight.
    if (token == null && exchange.isCrossOrigin()) {
      throw ContextResolver.createMissingContextProblem();
    }
    return resolver.resolveContext(token, exchange.getClientAddress());
  }

  private CompletableFuture<HttpMessage> startOperation(
      RequestContext context, HttpExchange exchange, String uri) {
    AbsoluteTarget url = AbsoluteTarget.parse(uri.startsWith("/") ? uri.substring(1) : uri);
    if (url != null) {
      return services.startCall(context, exchange, url);
    }
    RequestTarget target = RequestTarget.parse(uri);
    if (target.path().equals("/store") || target.path().startsWith("/store/")) {
      CompletableFuture<?> build = version.awaitBuild();
      return build.state() == Future.State.SUCCESS || exchange.isSafe()
          ? store.startOperation(context, exchange, target)
          : build.thenComposeAsync(
              _ -> store.startOperation(context, exchange, target), this::runOnLoop);
    }
    if (!target.path().startsWith("/postgres/")) {
      throw new ProblemException(
          404,
          "Expected /http://SERVICE/..., /store/..., /postgres/... or /version/V, not "
              + target.path());
    }
    if (postgres == null) {
      throw new ProblemException(404, "The service has no sidecar.postgres_url");
    }
    return postgres.startOperation(context, exchange, target.path());
  }

  private boolean isOwnAuthority(String authority) {
    return authority.equals("127.0.0.1:" + port) || authority.equalsIgnoreCase("localhost:" + port);
  }

  private void runOnLoop(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }

  private static ProblemException convertFailure(Throwable failure, boolean hasRequestEnded) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case CompletionException e when e.getCause() != null ->
          convertFailure(e.getCause(), hasRequestEnded);
      case ProblemException problem -> problem;
      case ServiceException e ->
          new ProblemException(Outcomes.getStatusCode(Outcomes.fromException(e).status()), message);
      case JacksonException e ->
          new ProblemException(400, "Invalid JSON: " + e.getOriginalMessage());
      case IllegalArgumentException _ -> new ProblemException(400, message);
      case IllegalStateException _ when hasRequestEnded ->
          new ProblemException(
              504, "The request that Pulse-Context names ended during the operation");
      default -> {
        logger.error("Outbound operation failed", failure);
        yield new ProblemException(502, "The operation failed; see the sidecar's log");
      }
    };
  }
}
