package dev.pulsecache.sidecar;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.ApplicationConnections;
import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.http.server.ByteBudget;
import dev.pulsecache.runtime.integration.ApplicationDownException;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.http2.Http2Client;
import dev.pulsecache.sidecar.http2.ResponseReader;
import dev.pulsecache.sidecar.http2.ResponseReader.Response;
import dev.pulsecache.sidecar.http2.StreamBudget;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Sends the calls of cacheable methods to a gRPC application. Confined to the event loop. */
final class GrpcApplicationClient implements ApplicationConnections {
  /** Any answer counts, also UNIMPLEMENTED. Servers close a connection with frequent PINGs. */
  private static final HttpMessage PING =
      GrpcMessages.createRequest(
              "grpc.health.v1.Health/Check", "localhost", List.of(), List.of(), new byte[5])
          .message();

  final Http2Client connection;

  private final IoLoop loop;
  private final long pingTimeoutNs;
  private final ByteBudget responseBudget = new ByteBudget();
  private int pendingCallCount;

  /** When the application last responded, or got a call while it had no other. */
  private long lastProgressNs;

  GrpcApplicationClient(
      IoLoop loop, StreamBudget budget, InetSocketAddress address, Duration pingTimeout) {
    this.loop = loop;
    this.connection = new Http2Client(loop, ChannelFactory.LOOPBACK, budget, address);
    this.pingTimeoutNs = pingTimeout.toNanos();
  }

  /**
   * The result fails with a {@link ServiceException}. {@code whenCancelled} gets the task that
   * cancels the call.
   */
  CompletableFuture<Response> sendCall(
      HttpMessage request, String token, long timeoutNs, Consumer<Runnable> whenCancelled) {
    long deadlineNs = System.nanoTime() + timeoutNs;
    // The application may have closed an idle connection while the call was on its way.
    return sendAttempt(request, token, deadlineNs, whenCancelled)
        .exceptionallyCompose(
            failure ->
                failure instanceof ApplicationDownException
                    ? sendAttempt(request, token, deadlineNs, whenCancelled)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Response> sendAttempt(
      HttpMessage request, String token, long deadlineNs, Consumer<Runnable> whenCancelled) {
    long nowNs = System.nanoTime();
    if (pendingCallCount++ == 0) {
      lastProgressNs = nowNs;
    }
    Http2Headers headers =
        createHeaders(request)
            .set(GrpcCalls.CONTEXT_HEADER, token)
            .set(GrpcMessages.TIMEOUT_HEADER, GrpcTimeouts.format(deadlineNs - nowNs));
    ByteBuffer body =
        ByteBuffer.wrap(HttpMessage.CODEC.encode(request)).position(request.getBodyOffset());
    CompletableFuture<Response> response =
        ResponseReader.sendRequest(connection, responseBudget, headers, body);
    whenCancelled.accept(
        () ->
            response.completeExceptionally(
                new ServiceException(ServiceException.Kind.UNAVAILABLE, "the call was cancelled")));
    IoLoop.Timer timer =
        loop.schedule(
            () ->
                response.completeExceptionally(
                    new ServiceException(
                        ServiceException.Kind.OUTCOME_UNKNOWN, "the deadline has passed")),
            Math.max(0, deadlineNs - nowNs));
    var _ =
        response.whenComplete(
            (_, failure) -> {
              timer.cancel();
              pendingCallCount--;
              if (failure == null) {
                lastProgressNs = System.nanoTime();
              }
            });
    return response;
  }

  private static Http2Headers createHeaders(HttpMessage request) {
    Http2Headers headers =
        new DefaultHttp2Headers().method("POST").scheme("http").path(request.getTarget());
    GrpcMessages.readFields(request)
        .headers()
        .forEach(field -> headers.add(field.getKey(), field.getValue()));
    CharSequence authority = requireNonNull(headers.getAndRemove(GrpcMessages.AUTHORITY_HEADER));
    return (authority.isEmpty() ? headers : headers.authority(authority)).set("te", "trailers");
  }

  @Override
  public long getSilenceNs() {
    return pendingCallCount == 0 ? 0 : System.nanoTime() - lastProgressNs;
  }

  @Override
  public CompletableFuture<Boolean> sendPing() {
    return sendAttempt(
            PING, ContextResolver.DETACHED_TOKEN, System.nanoTime() + pingTimeoutNs, _ -> {})
        .handle(
            (_, failure) ->
                !(failure instanceof ServiceException e
                    && e.getKind() == ServiceException.Kind.OUTCOME_UNKNOWN));
  }

  @Override
  public void retireConnections() {
    connection.retireConnections();
  }

  @Override
  public void close() {
    connection.close();
  }
}
