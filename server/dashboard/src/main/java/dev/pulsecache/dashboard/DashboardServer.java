package dev.pulsecache.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.HttpLimits;
import dev.pulsecache.http.server.HttpServer;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.http.server.RequestTarget;
import dev.pulsecache.http.server.ResponseHead;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * Serves the page at {@code /TOKEN/} and its data at {@code /TOKEN/state}, and polls the cluster
 * until it is closed. It shows store keys, so it requires that random token, listens only on
 * loopback, and refuses other origins and host names.
 */
public final class DashboardServer implements AutoCloseable {
  /** Supplies the current membership before each cycle of polls. It may block. */
  public interface ProcessSource {
    List<ProcessConfig> listProcesses() throws IOException;
  }

  private static final Logger logger = LoggerFactory.getLogger(DashboardServer.class);
  private static final HttpLimits LIMITS =
      new HttpLimits(1 << 10, 1 << 20, 64, Duration.ofSeconds(75));
  private static final ResponseHead JSON_HEAD = ResponseHead.of(200, "application/json");
  private static final String NONCE = UUID.randomUUID().toString();
  private static final ResponseHead PAGE_HEAD =
      ResponseHead.of(200, "text/html; charset=utf-8")
          .withHeader(
              "Content-Security-Policy",
              "default-src 'nonce-"
                  + NONCE
                  + "'; connect-src 'self'; img-src data:; frame-ancestors 'none'");

  private final String basePath = "/" + UUID.randomUUID() + "/";
  private final byte[] page = assemblePage();
  private final IoLoop loop = new EpollLoop("pulse-dashboard");
  private final ScheduledExecutorService pollerExecutor =
      Executors.newSingleThreadScheduledExecutor();

  /** Confined to {@link #pollerExecutor}. */
  private final ClusterHistory history;

  private final HttpServer server;

  /** Binds {@code port}, or a free port if it is 0. The caller closes {@code client}. */
  public DashboardServer(
      String clusterName, ProcessSource processSource, AdminClient client, int port)
      throws IOException {
    history = new ClusterHistory(clusterName, new ClusterPoller(processSource, client));
    var address = Address.ofLoopback(port).toSocketAddress();
    try {
      server = new HttpServer(loop, ChannelFactory.LOOPBACK, address, LIMITS, this::handleExchange);
    } catch (IOException e) {
      loop.close();
      throw e;
    }
    var _ =
        pollerExecutor.scheduleAtFixedRate(
            this::pollCluster, 0, ClusterHistory.POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  public String getUrl() {
    return "http://" + Address.ofLoopback(server.getAddress().getPort()) + basePath;
  }

  /** Prints the page's URL to {@code output}, and blocks. */
  public void serveUntilInterrupted(PrintStream output) throws InterruptedException {
    output.println("Dashboard: " + getUrl() + " (Ctrl-C to stop)");
    Thread.sleep(Long.MAX_VALUE);
  }

  @Override
  public void close() {
    server.close();
    loop.close();
    pollerExecutor.shutdownNow();
  }

  private void handleExchange(HttpExchange exchange) {
    exchange.checkLoopbackHost();
    if (exchange.isCrossOrigin()) {
      throw new ProblemException(403, "Cross-origin browser requests are refused");
    }
    if (!exchange.isSafe()) {
      throw new ProblemException(405, "The dashboard accepts GET").withHeader("Allow", "GET");
    }
    RequestTarget target = RequestTarget.parse(exchange.getRequest().uri());
    int baseLength = Math.min(basePath.length(), target.path().length());
    if (!MessageDigest.isEqual(
        basePath.getBytes(UTF_8), target.path().substring(0, baseLength).getBytes(UTF_8))) {
      throw new ProblemException(
          403, "The path lacks the token; open the URL that the command printed");
    }
    String path = target.path().substring(baseLength - 1);
    String service = target.parameters().getOrDefault("service", List.of("")).getFirst();
    switch (path) {
      case "/" -> exchange.sendResponse(PAGE_HEAD, page);
      case "/state" -> pollerExecutor.execute(() -> sendState(exchange, service));
      default -> throw new ProblemException(404, "No dashboard route " + path);
    }
  }

  private void pollCluster() {
    try {
      history.pollCluster();
    } catch (RuntimeException e) {
      logger.error("Polling the cluster failed", e);
    }
  }

  private void sendState(HttpExchange exchange, String service) {
    try {
      byte[] body = JsonMapper.shared().writeValueAsBytes(history.getState(service));
      loop.runUnlessStopped(() -> exchange.sendResponse(JSON_HEAD, body));
    } catch (RuntimeException e) {
      loop.runUnlessStopped(() -> exchange.sendProblem(new ProblemException(503, e.toString())));
    }
  }

  private static byte[] assemblePage() throws IOException {
    return readResource("index.html")
        .replace("{nonce}", NONCE)
        .replace("/* style */", readResource("style.css"))
        .replace(
            "/* script */",
            readResource("dom.js")
                + readResource("format.js")
                + readResource("layout.js")
                + readResource("graph.js")
                + readResource("charts.js")
                + readResource("tables.js")
                + readResource("page.js"))
        .getBytes(UTF_8);
  }

  private static String readResource(String name) throws IOException {
    try (InputStream input =
        Objects.requireNonNull(DashboardServer.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
