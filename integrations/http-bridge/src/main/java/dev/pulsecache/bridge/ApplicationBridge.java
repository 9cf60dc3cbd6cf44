package dev.pulsecache.bridge;

import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.api.HttpService;
import dev.pulsecache.transport.IoLoop;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A sidecar's forwarding and header rules, for an integration whose HTTP server runs in the same
 * process as its node. Thread-safe.
 */
public final class ApplicationBridge implements AutoCloseable {
  /** The header of a forwarded request whose value {@link #findContext} takes. */
  public static final String CONTEXT_HEADER = Messages.CONTEXT_HEADER;

  /** Runs around the forwarding of each read. */
  public interface ReadObserver {
    HttpMessage observeRead(IntegrationContext context, Supplier<HttpMessage> forwarding);
  }

  private final ApplicationHandler handler;

  public ApplicationBridge(IoLoop loop, InetSocketAddress serverAddress, Duration timeout) {
    handler =
        new ApplicationHandler(
            loop,
            new ApplicationClient(loop, serverAddress, timeout, /* trustsFraming= */ true),
            new RequestContexts());
  }

  /** Returns a request without its hop-by-hop and tracing headers. */
  public static HttpMessage createRequest(
      String method, String target, List<Map.Entry<String, String>> entries, byte[] body) {
    HttpHeaders headers = copyHeaders(entries);
    Messages.removeUnforwardedHeaders(method, headers);
    return HttpMessage.createRequest(method, target, headers, body);
  }

  /**
   * Returns the trace context in a request's headers, for {@link IntegrationContext#callTraced}.
   */
  public static @Nullable String encodeTraceContext(List<Map.Entry<String, String>> entries) {
    return Messages.encodeTraceContext(copyHeaders(entries));
  }

  public static CachePolicy createPolicy(
      int statusCode, List<Map.Entry<String, String>> entries, Instant requestTime) {
    return new CachePolicy(statusCode, copyHeaders(entries), requestTime);
  }

  /**
   * Makes {@code node} answer the calls of {@code service} by forwarding them.
   *
   * @param mayBeCached says whether a caller may cache the response that a read has got. Any other
   *     keeps its caching and tracing headers.
   */
  public void addEndpoints(
      ServiceNode node,
      HttpService service,
      ReadObserver observer,
      Predicate<IntegrationContext> mayBeCached) {
    node.addEndpoint(
        service.readEndpoint(),
        (context, request) ->
            observer.observeRead(context, () -> forwardRead(context, request, mayBeCached)));
    node.addEndpoint(service.writeEndpoint(), handler::handleWrite);
  }

  private HttpMessage forwardRead(
      IntegrationContext context, HttpMessage request, Predicate<IntegrationContext> mayBeCached) {
    Instant requestTime = Instant.now();
    return handler.forwardRequest(
        new RequestContext(context, false),
        request,
        response -> {
          new CachePolicy(response.status().code(), response.headers(), requestTime)
              .restrictCaching(context);
          if (mayBeCached.test(context)) {
            Messages.removeTracingHeaders(response.headers());
            CachePolicy.prohibitDownstreamCaching(response.headers());
          }
        });
  }

  /** Returns the context of a request in progress, or null. */
  public @Nullable IntegrationContext findContext(String token) {
    RequestContext context = handler.contexts().findContext(token);
    return context == null ? null : context.handlerContext;
  }

  /** Returns whether {@code token} claims to be one of this bridge, whether or not it is valid. */
  public boolean hasOwnPrefix(String token) {
    return handler.contexts().hasOwnPrefix(token);
  }

  @Override
  public void close() {
    handler.loop().runUnlessStopped(handler.client()::close);
  }

  private static HttpHeaders copyHeaders(List<Map.Entry<String, String>> entries) {
    var headers = new DefaultHttpHeaders();
    entries.forEach(entry -> headers.add(entry.getKey(), entry.getValue()));
    return headers;
  }
}
