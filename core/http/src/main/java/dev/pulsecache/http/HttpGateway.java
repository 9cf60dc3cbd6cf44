package dev.pulsecache.http;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.HttpLimits;
import dev.pulsecache.http.server.HttpServer;
import dev.pulsecache.http.server.LoopPolicy;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.http.server.RequestTarget;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Serves the endpoints of one {@link ServiceNode} as {@code /{service}/{endpoint}}. It shares the
 * node's event loop until that is busy, and then parses requests and answers hits on further loops.
 * Public methods are thread-safe.
 */
public final class HttpGateway implements AutoCloseable {
  /** A larger request body would take milliseconds to decode, and is decoded off the loop. */
  private static final int MAX_INLINE_BODY_BYTES = 64 << 10;

  private final ServiceNode node;
  private final Map<String, GatewayRoute> routesByPath = new ConcurrentHashMap<>();
  private final HttpServer server;

  /**
   * Binds {@code address} and starts serving. Blocks, so it must not be called on {@code loop}.
   *
   * @param loop the event loop of {@code node}
   * @param channelFactory the process's factory for links
   */
  public HttpGateway(
      IoLoop loop, ChannelFactory channelFactory, InetSocketAddress address, ServiceNode node)
      throws IOException {
    this.node = node;
    this.server =
        new HttpServer(
            loop,
            channelFactory.createGatewayFactory(),
            address,
            HttpLimits.DEFAULT,
            this::handleExchange);
    server.setLoopPolicy(LoopPolicy.ELASTIC);
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  /** See {@link HttpServer#drain}. */
  public CompletableFuture<Void> drain() {
    return server.drain();
  }

  @Override
  public void close() {
    server.close();
  }

  private void handleExchange(HttpExchange exchange) {
    if (exchange.getRequestBody().length <= MAX_INLINE_BODY_BYTES) {
      startCall(exchange);
    } else {
      var _ =
          CompletableFuture.runAsync(() -> startCall(exchange), Thread::startVirtualThread)
              .exceptionally(
                  failure -> {
                    exchange.runOnLoop(
                        () -> server.sendFailure(exchange, requireNonNull(failure.getCause())));
                    return null;
                  });
    }
  }

  private void startCall(HttpExchange exchange) {
    try {
      RequestTarget target = RequestTarget.parse(exchange.getRequest().uri());
      GatewayRoute route = routesByPath.computeIfAbsent(target.path(), this::createRoute);
      Outcomes.fetchOutcome(
          node,
          route.getEndpoint(),
          route.createKey(exchange, target.parameters()),
          exchange.getTraceparent(),
          (outcome, cacheStatus) ->
              exchange.runOnLoop(() -> route.sendOutcome(exchange, outcome, cacheStatus)));
    } catch (ProblemException problem) {
      throw problem.withHeader(Outcomes.CACHE_STATUS, "pulse; detail=invalid_request");
    }
  }

  private GatewayRoute createRoute(String path) {
    String[] segments = path.split("/", -1);
    HostedEndpoint endpoint =
        segments.length == 3 && segments[0].isEmpty()
            ? node.findEndpoint(segments[1] + "." + segments[2])
            : null;
    if (endpoint == null) {
      var knownPaths =
          node.getEndpoints().stream()
              .map(known -> "/" + known.getName().replace('.', '/'))
              .sorted()
              .toList();
      throw new ProblemException(
          404, "No endpoint at " + path + "; this gateway serves " + knownPaths);
    }
    return new GatewayRoute(endpoint);
  }
}
