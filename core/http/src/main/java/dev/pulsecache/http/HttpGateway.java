package dev.pulsecache.http;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.HttpLimits;
import dev.pulsecache.http.server.HttpServer;
import dev.pulsecache.http.server.LoopPolicy;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.http.server.RequestTarget;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.handler.Authenticator;
import dev.pulsecache.runtime.handler.ClientOptions;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Serves the endpoints of one {@link ServiceNode} as {@code /{service}/{endpoint}}. It shares the
 * node's event loop until that is busy, and then parses requests and answers hits on further loops.
 * Public methods are thread-safe.
 */
public final class HttpGateway implements AutoCloseable {
  private final IoLoop loop;
  private final ServiceNode node;
  private final Map<String, GatewayRoute> routesByPath = new ConcurrentHashMap<>();
  private final @Nullable GatewayAuthentication authentication;
  private final OutcomeFetcher fetcher;
  private final boolean isLoopback;
  private final HttpServer server;

  /**
   * Binds {@code address} and starts serving. Blocks, so it must not be called on {@code loop}.
   *
   * @param loop the event loop of {@code node}
   * @param channelFactory the process's factory for links
   * @param authenticator required if an endpoint of {@code node} requires an identity
   */
  public HttpGateway(
      IoLoop loop,
      ChannelFactory channelFactory,
      InetSocketAddress address,
      ServiceNode node,
      @Nullable Authenticator authenticator,
      UnaryOperator<OutcomeFetcher> fetcherDecorator)
      throws IOException {
    this.loop = loop;
    this.node = node;
    this.isLoopback = address.getAddress().isLoopbackAddress();
    this.fetcher =
        fetcherDecorator.apply(
            (endpoint, key, traceContext, options, responder) ->
                Outcomes.fetchOutcome(
                    node,
                    endpoint,
                    key,
                    node.getConfig().requestTimeout().toNanos(),
                    traceContext,
                    options,
                    responder));
    this.authentication = GatewayAuthentication.create(loop, node, authenticator);
    this.server =
        new HttpServer(
            loop,
            channelFactory.createGatewayFactory(),
            address,
            HttpLimits.DEFAULT,
            this::handleExchange);
    server.setLoopPolicy(LoopPolicy.ELASTIC);
    server.setOverloadListener(request -> countRefusal(request.uri()));
  }

  private void countRefusal(String target) {
    HostedEndpoint endpoint = findEndpoint(target.split("\\?", 2)[0]);
    if (endpoint != null) {
      loop.execute(() -> endpoint.getCounters().recordMiss(Failures.SHED));
    }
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
      checkHost(exchange);
      RequestTarget target = RequestTarget.parse(exchange.getRequest().uri());
      GatewayRoute route = routesByPath.computeIfAbsent(target.path(), this::createRoute);
      route.decoder.decodeRequest(
          exchange,
          node.getConfig().requestTimeout(),
          () -> route.createKey(exchange, target.parameters()),
          key -> startCall(exchange, route, key),
          failure -> sendFailure(exchange, failure));
    } catch (ProblemException problem) {
      sendFailure(exchange, problem);
    }
  }

  private void startCall(HttpExchange exchange, GatewayRoute route, CallKey key) {
    HostedEndpoint endpoint = route.getEndpoint();
    BiConsumer<Outcome, String> responder =
        (outcome, cacheStatus) ->
            exchange.runOnLoop(() -> route.sendOutcome(exchange, outcome, cacheStatus));
    var options =
        new ClientOptions(endpoint.getEndpoint().getCriticality(), exchange::hasClientClosed);
    if (endpoint.getEndpoint().requiresIdentity()) {
      requireNonNull(authentication).fetchOutcome(exchange, endpoint, key, options, responder);
    } else {
      fetcher.fetchOutcome(endpoint, key, exchange.getTraceparent(), options, responder);
    }
  }

  private void sendFailure(HttpExchange exchange, Throwable failure) {
    if (failure instanceof ProblemException problem && problem.getStatusCode() == 503) {
      countRefusal(exchange.getRequest().uri());
    }
    server.sendFailure(
        exchange,
        failure instanceof ProblemException problem
            ? problem.withHeader(Outcomes.CACHE_STATUS, "pulse; detail=invalid_request")
            : failure);
  }

  /**
   * Defeats DNS rebinding. A page can neither add {@code Via}, with which a reverse proxy may
   * forward any host name, nor remove the headers that identify a browser.
   */
  private void checkHost(HttpExchange exchange) {
    var headers = exchange.getRequest().headers();
    if (isLoopback
        && !exchange.usesTls()
        && (headers.contains("Origin") || headers.contains("Accept-Encoding"))
        && !headers.contains("Via")) {
      exchange.checkLoopbackHost();
    }
  }

  private @Nullable HostedEndpoint findEndpoint(String path) {
    String[] segments = path.split("/", -1);
    return segments.length == 3 && segments[0].isEmpty()
        ? node.findEndpoint(segments[1] + "." + segments[2])
        : null;
  }

  private GatewayRoute createRoute(String path) {
    HostedEndpoint endpoint = findEndpoint(path);
    if (endpoint == null || isAuthenticator(endpoint)) {
      var knownPaths =
          node.getEndpoints().stream()
              .filter(known -> !isAuthenticator(known))
              .map(known -> "/" + known.getName().replace('.', '/'))
              .sorted()
              .toList();
      throw new ProblemException(
          404, "No endpoint at " + path + "; this gateway serves " + knownPaths);
    }
    return new GatewayRoute(endpoint);
  }

  private static boolean isAuthenticator(HostedEndpoint endpoint) {
    return endpoint
        .getName()
        .equals(Authenticator.getEndpointName(endpoint.getEndpoint().getService()));
  }
}
