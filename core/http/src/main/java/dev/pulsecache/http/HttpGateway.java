package dev.pulsecache.http;

import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.HttpLimits;
import dev.pulsecache.http.server.HttpServer;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.http.server.RequestTarget;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the endpoints of one {@link ServiceNode} as {@code /{service}/{endpoint}}. It shares the
 * node's event loop, so a hit needs no thread hand-off. Public methods are thread-safe.
 */
public final class HttpGateway implements AutoCloseable {
  private final ServiceNode node;
  private final Map<String, GatewayRoute> routesByPath = new HashMap<>();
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
    try {
      RequestTarget target = RequestTarget.parse(exchange.getRequest().uri());
      GatewayRoute route = routesByPath.computeIfAbsent(target.path(), this::createRoute);
      Outcomes.fetchOutcome(
          node,
          route.getEndpoint(),
          route.createKey(exchange, target.parameters()),
          exchange.getTraceparent(),
          (outcome, cacheStatus) -> route.sendOutcome(exchange, outcome, cacheStatus));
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
