package dev.pulsecache.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.config.Address;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.HttpLimits;
import dev.pulsecache.http.server.HttpServer;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.http.server.RequestTarget;
import dev.pulsecache.http.server.ResponseHead;
import dev.pulsecache.runtime.Meters;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * Serves {@code /healthz}, {@code /readyz}, {@code /metrics} and added routes. It has its own
 * threads, so it never delays the process's main event loop. Thread-safe.
 *
 * <p>With TLS, added routes require a client certificate. Requests that a browser sends for another
 * origin are always refused.
 */
public final class AdminServer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(AdminServer.class);
  private static final int DEFAULT_CONNECTION_COUNT = 256;
  private static final int MAX_WORKER_COUNT = 64;
  private static final Set<String> UNAUTHENTICATED_PATHS =
      Set.of("/healthz", "/readyz", "/metrics");
  private static final ResponseHead JSON_HEAD = ResponseHead.of(200, "application/json");
  private static final ResponseHead METRICS_HEAD =
      ResponseHead.of(200, "text/plain; version=0.0.4; charset=utf-8");

  private record Route(AdminHandler handler, ResponseHead head, Function<Object, byte[]> encoder) {}

  /** By path, then by method. */
  private final Map<String, Map<String, Route>> routes = new ConcurrentHashMap<>();

  private final IoLoop loop = new EpollLoop("pulse-admin");
  private final ExecutorService workers =
      new ThreadPoolExecutor(
          0,
          MAX_WORKER_COUNT,
          30,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("pulse-admin-worker-", 0).daemon().factory());
  private final boolean isLoopback;
  private final DeploymentCheck deploymentCheck;
  private final HttpServer server;

  /**
   * Binds {@code address} and starts serving.
   *
   * @param channelFactory the process's factory for links
   * @param readiness decides {@code /readyz}; it may block
   */
  public AdminServer(
      ChannelFactory channelFactory,
      InetSocketAddress address,
      PrometheusMeterRegistry registry,
      BooleanSupplier readiness)
      throws IOException {
    this(channelFactory, address, registry, readiness, DEFAULT_CONNECTION_COUNT);
  }

  /** Creates a server with capacity for more clients than a process has. */
  public AdminServer(
      ChannelFactory channelFactory,
      InetSocketAddress address,
      PrometheusMeterRegistry registry,
      BooleanSupplier readiness,
      int maxConnectionCount)
      throws IOException {
    var limits = new HttpLimits(1 << 20, 4 << 20, maxConnectionCount, Duration.ofSeconds(75));
    deploymentCheck = new DeploymentCheck(loop, channelFactory);
    isLoopback = new Address(address.getHostString(), address.getPort()).isLoopback();
    new Meters(registry).addGauge("not.ready", () -> readiness.getAsBoolean() ? 0 : 1);
    addQuery(DeploymentCheck.IDENTITY_PATH, _ -> deploymentCheck.fetchIdentity());
    addQuery("/healthz", _ -> Map.of("healthy", true));
    addQuery(
        "/readyz",
        _ -> {
          if (!readiness.getAsBoolean()) {
            throw new ProblemException(503, "The process is not ready");
          }
          return Map.of("ready", true);
        });
    addRoute(
        "GET",
        "/metrics",
        new Route(_ -> registry.scrape(), METRICS_HEAD, text -> text.toString().getBytes(UTF_8)));
    try {
      server =
          new HttpServer(
              loop, channelFactory.createAdminFactory(), address, limits, this::handleExchange);
    } catch (IOException e) {
      loop.close();
      throw e;
    }
  }

  /** Adds a GET route, which must have no side effect. */
  public void addQuery(String path, AdminHandler handler) {
    addRoute("GET", path, createJsonRoute(handler));
  }

  /** Adds a POST route. */
  public void addAction(String path, AdminHandler handler) {
    addRoute("POST", path, createJsonRoute(handler));
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  @Override
  public void close() {
    workers.shutdown();
    server.close();
    loop.close();
  }

  private static Route createJsonRoute(AdminHandler handler) {
    return new Route(handler, JSON_HEAD, JsonMapper.shared()::writeValueAsBytes);
  }

  private void addRoute(String method, String path, Route route) {
    if (routes.computeIfAbsent(path, _ -> new ConcurrentHashMap<>()).putIfAbsent(method, route)
        != null) {
      throw new IllegalArgumentException("Admin route " + method + " " + path + " already exists");
    }
  }

  private void handleExchange(HttpExchange exchange) {
    RequestTarget target = RequestTarget.parse(exchange.getRequest().uri());
    checkAccess(exchange, target.path());
    Map<String, Route> routesByMethod = routes.get(target.path());
    if (routesByMethod == null) {
      throw new ProblemException(
          404,
          "No admin route "
              + target.path()
              + "; routes: "
              + routes.keySet().stream().sorted().toList());
    }
    Route route =
        routesByMethod.get(exchange.isSafe() ? "GET" : exchange.getRequest().method().name());
    if (route == null) {
      String methods = String.join(", ", routesByMethod.keySet());
      throw new ProblemException(405, target.path() + " accepts " + methods)
          .withHeader("Allow", methods);
    }
    var request =
        new AdminRequest(target.parameters(), new String(exchange.getRequestBody(), UTF_8));
    try {
      HttpHeaders headers = exchange.getRequest().headers();
      workers.execute(() -> loop.runUnlessStopped(runRoute(route, headers, request, exchange)));
    } catch (RejectedExecutionException _) {
      throw new ProblemException(
          503, "The limit of " + MAX_WORKER_COUNT + " concurrent admin requests is reached");
    }
  }

  private void checkAccess(HttpExchange exchange, String path) {
    if (exchange.isCrossOrigin()) {
      throw new ProblemException(403, "Cross-origin browser requests are refused");
    }
    if (exchange.usesTls()) {
      if (!UNAUTHENTICATED_PATHS.contains(path) && !exchange.hasClientCertificate()) {
        throw new ProblemException(403, path + " requires a client certificate of this cluster");
      }
    } else if (isLoopback) {
      exchange.checkLoopbackHost();
    }
  }

  /** Runs the route's handler, and returns the task that sends its outcome. */
  private Runnable runRoute(
      Route route, HttpHeaders headers, AdminRequest request, HttpExchange exchange) {
    try {
      deploymentCheck.checkRequest(headers);
      byte[] body = route.encoder().apply(route.handler().handle(request));
      return () -> exchange.sendResponse(route.head(), body);
    } catch (ProblemException problem) {
      return () -> exchange.sendProblem(problem);
    } catch (IllegalArgumentException e) {
      return () -> exchange.sendProblem(new ProblemException(400, String.valueOf(e.getMessage())));
    } catch (Exception e) {
      logger.error("Admin route failed", e);
      return () -> exchange.sendProblem(new ProblemException(500, e.toString()));
    }
  }
}
