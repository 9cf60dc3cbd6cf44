package dev.pulsecache.http.server;

import dev.pulsecache.config.Address;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.RetainedBodies;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.RejectedExecutionException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One complete request and its response, confined to its connection's event loop. */
public final class HttpExchange {
  private static final Pattern TRACEPARENT =
      Pattern.compile("(?!ff)[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}");

  // Estimates of the objects of a parsed request, without its text.
  private static final int REQUEST_OVERHEAD_BYTES = 512;
  static final int HEADER_OVERHEAD_BYTES = 96;

  /** Reserved until the response exists. It also limits the work that pipelining can queue. */
  private static final int EXPECTED_RESPONSE_BYTES = 32 << 10;

  private final HttpConnection connection;
  private final IoLoop loop;
  private final HttpRequest request;
  private final byte[] requestBody;
  private final int reservedHeadBytes;
  private @Nullable Response response;
  private byte @Nullable [] retainedBody;

  /** This exchange's part of the pipeline budget; 0 unless it runs ahead of an earlier one. */
  private int pipelinedBytes;

  private boolean needsRerun;

  @SuppressWarnings("ArrayRecordComponent") // The body is shared with the cache, not copied.
  record Response(ResponseHead head, byte[] body, int bodyOffset) {}

  HttpExchange(
      HttpConnection connection, HttpRequest request, byte[] requestBody, int reservedHeadBytes) {
    this.reservedHeadBytes = reservedHeadBytes;
    this.connection = connection;
    this.loop = connection.getLoop();
    this.request = request;
    this.requestBody = requestBody;
  }

  public IoLoop getLoop() {
    return loop;
  }

  /** Runs {@code task} on the exchange's loop, at once if possible. Thread-safe. */
  public void runOnLoop(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
      return;
    }
    try {
      loop.execute(task);
    } catch (RejectedExecutionException _) {
      // The server has stopped, and has closed the connection.
    }
  }

  public HttpRequest getRequest() {
    return request;
  }

  public byte[] getRequestBody() {
    return requestBody;
  }

  /** Returns whether the method is GET or HEAD. */
  public boolean isSafe() {
    return request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
  }

  /** Returns whether a browser sent the request on behalf of a page of another origin. */
  public boolean isCrossOrigin() {
    String fetchSite = request.headers().get("Sec-Fetch-Site");
    if (fetchSite != null) {
      return !fetchSite.equals("same-origin") && !fetchSite.equals("none");
    }
    String origin = request.headers().get("Origin");
    return origin != null && !origin.endsWith("://" + request.headers().get("Host"));
  }

  /**
   * Throws unless {@code Host} names loopback. After DNS rebinding a foreign page is same-origin,
   * but this header names its own site.
   */
  public void checkLoopbackHost() {
    String host = request.headers().get("Host", "localhost");
    int portIndex = host.endsWith("]") ? -1 : host.lastIndexOf(':');
    if (!new Address(portIndex < 0 ? host : host.substring(0, portIndex), 0).isLoopback()) {
      throw new ProblemException(403, "Host must be a loopback address, not " + host);
    }
  }

  /** Returns the {@code traceparent} header. W3C Trace Context says to ignore an invalid one. */
  public @Nullable String getTraceparent() {
    return findTraceparent(request.headers());
  }

  public static @Nullable String findTraceparent(HttpHeaders headers) {
    String traceparent = headers.get("traceparent");
    return traceparent != null && TRACEPARENT.matcher(traceparent).matches() ? traceparent : null;
  }

  /** Returns whether the client has closed or half-closed the connection. Thread-safe. */
  public boolean hasClientClosed() {
    return connection.hasClientClosed();
  }

  public InetSocketAddress getClientAddress() {
    return (InetSocketAddress) connection.getChannel().remoteAddress();
  }

  public boolean usesTls() {
    return getSslHandler() != null;
  }

  /** Returns whether the client presented a certificate, which the TLS handshake validated. */
  public boolean hasClientCertificate() {
    SslHandler handler = getSslHandler();
    return handler != null && ChannelFactory.hasPeerCertificate(handler);
  }

  /** Sends the response, unless one was sent. {@code body} must not be modified afterwards. */
  public void sendResponse(ResponseHead head, byte[] body) {
    sendResponse(head, body, 0);
  }

  /** Sends the bytes of {@code body} from {@code bodyOffset} on. */
  public void sendResponse(ResponseHead head, byte[] body, int bodyOffset) {
    if (response != null) {
      return;
    }
    response = new Response(head, body, bodyOffset);
    connection.requestFlush();
    if (!connection.getChannel().isOpen()) {
      return;
    }
    if (pipelinedBytes > 0) {
      releasePipelinedBytes(EXPECTED_RESPONSE_BYTES);
      if (!tryReservePipelinedBytes(
          head.getBytes().length + body.length, HttpLimits.MAX_PIPELINED_BYTES)) {
        response = null;
        needsRerun = true;
      }
    } else {
      retainedBody = body;
      RetainedBodies bodies = connection.getServer().getResponseBodies();
      if (!bodies.retainBody(body)) {
        releaseMemory();
        connection.getServer().reportRejection();
        connection.getServer().reportOverload(request);
        // 503 would deny the effect of a write.
        var problem = new ProblemException(isSafe() ? 503 : 504, "The " + bodies.describeLimit());
        response = new Response(problem.getHead(), problem.getBody(), 0);
      }
    }
  }

  /** Returns whether the request may run ahead. Half of the budget is left for responses. */
  boolean tryReserveRequest() {
    int byteCount =
        (isSafe() ? EXPECTED_RESPONSE_BYTES : 0) + REQUEST_OVERHEAD_BYTES + request.uri().length();
    for (var headers = request.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      byteCount += HEADER_OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    return tryReservePipelinedBytes(byteCount, HttpLimits.MAX_PIPELINED_BYTES / 2);
  }

  private boolean tryReservePipelinedBytes(int byteCount, long limitBytes) {
    boolean fits = connection.getServer().getPipelineBudget().tryReserve(byteCount, limitBytes);
    if (fits) {
      pipelinedBytes += byteCount;
    }
    return fits;
  }

  private void releasePipelinedBytes(int byteCount) {
    connection.getServer().getPipelineBudget().releaseBytes(byteCount);
    pipelinedBytes -= byteCount;
  }

  /** Returns true, once, if the response was discarded. The exchange must be the oldest. */
  boolean consumeRerunRequest() {
    if (!needsRerun) {
      return false;
    }
    needsRerun = false;
    releaseMemory();
    return true;
  }

  /** Stops counting the request's head and body. Call it once. */
  void releaseRequest() {
    connection.getServer().releaseBodyBytes(requestBody.length);
    connection.getServer().getHeadBudget().releaseBytes(reservedHeadBytes);
  }

  /** Returns whether the handler has responded, even if the response was discarded. */
  boolean isAnswered() {
    return response != null || needsRerun;
  }

  /** Stops counting the exchange against the server's limits for responses. Idempotent. */
  void releaseMemory() {
    releasePipelinedBytes(pipelinedBytes);
    if (retainedBody != null) {
      connection.getServer().getResponseBodies().releaseBody(retainedBody);
      retainedBody = null;
    }
  }

  public void sendProblem(ProblemException problem) {
    sendResponse(problem.getHead(), problem.getBody());
  }

  @Nullable Response getResponse() {
    return response;
  }

  private @Nullable SslHandler getSslHandler() {
    return connection.getChannel().pipeline().get(SslHandler.class);
  }
}
