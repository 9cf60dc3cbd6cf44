package dev.pulsecache.spring.client;

import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.spring.tracking.ScopedTask;
import dev.pulsecache.spring.tracking.TrackingScope;
import dev.pulsecache.spring.web.SpringHeaders;
import io.netty.handler.codec.http.cookie.ClientCookieDecoder;
import io.netty.handler.codec.http.cookie.DefaultCookie;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Publisher;
import org.springframework.core.io.buffer.DataBuffer;
import org.springframework.core.io.buffer.DataBufferFactory;
import org.springframework.core.io.buffer.DataBufferUtils;
import org.springframework.core.io.buffer.DefaultDataBufferFactory;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpMethod;
import org.springframework.http.HttpStatusCode;
import org.springframework.http.ResponseCookie;
import org.springframework.http.client.reactive.AbstractClientHttpRequest;
import org.springframework.http.client.reactive.AbstractClientHttpResponse;
import org.springframework.http.client.reactive.ClientHttpConnector;
import org.springframework.http.client.reactive.ClientHttpRequest;
import org.springframework.http.client.reactive.ClientHttpResponse;
import org.springframework.http.client.reactive.JdkClientHttpConnector;
import org.springframework.util.LinkedMultiValueMap;
import org.springframework.util.MultiValueMap;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/**
 * Sends a {@code WebClient} request whose host is a service of the cluster over a link. The call
 * and the operators after it run on a virtual thread in the subscriber's scope, so chained and
 * zipped calls are tracked too.
 *
 * @param settings null if {@code externalConnector} may change requests, which a link would skip
 */
public record WebClientRouter(
    ClusterCalls calls, ClientHttpConnector externalConnector, @Nullable CallSettings settings)
    implements ClientHttpConnector {
  private static final DataBufferFactory BUFFERS = DefaultDataBufferFactory.sharedInstance;

  /**
   * Adds the routing to {@code builder}, whose default is {@code bootConnector}.
   *
   * @param isCustomized whether beans of the application have configured {@code bootConnector}
   */
  public static void routeConnector(
      WebClient.Builder builder,
      ClusterCalls calls,
      ClientHttpConnector bootConnector,
      boolean isCustomized) {
    ClientHttpConnector connector =
        Transports.readField(builder, "connector") instanceof ClientHttpConnector current
            ? current
            : bootConnector;
    if (connector instanceof WebClientRouter) {
      return;
    }
    boolean isJdkConnector = connector.getClass() == JdkClientHttpConnector.class;
    boolean isReplaceable =
        (connector.equals(bootConnector) && !isCustomized)
            || (isJdkConnector && Transports.hasStatelessJdkClient(connector))
            || calls.isDeclaredTransport(connector);
    CallSettings settings =
        calls
            .getDefaultSettings()
            .withOptionsOf(connector)
            .withCookies(CookieJar.createFor(connector))
            .withDecompression(!isJdkConnector);
    builder.clientConnector(new WebClientRouter(calls, connector, isReplaceable ? settings : null));
  }

  @Override
  public Mono<ClientHttpResponse> connect(
      HttpMethod method, URI uri, Function<? super ClientHttpRequest, Mono<Void>> requestCallback) {
    if (!calls.isClusterService(uri)) {
      return externalConnector.connect(method, uri, requestCallback);
    }
    if (settings == null) {
      calls.reportPlainCall(uri, externalConnector);
      return externalConnector.connect(method, uri, requestCallback);
    }
    TrackingScope.attributeOperation().recordLinkRequest(); // The call runs on another thread.
    return Mono.defer(
        () -> {
          var request = new Request(method, uri);
          return requestCallback
              .apply(request)
              .then(Mono.defer(() -> sendRequest(request, settings)));
        });
  }

  private Mono<ClientHttpResponse> sendRequest(Request request, CallSettings settings) {
    return Mono.create(
        sink ->
            Thread.startVirtualThread(
                ScopedTask.wrapTask(
                    () -> {
                      try {
                        sink.success(
                            new Response(
                                calls.sendRequest(
                                    request.method.name(),
                                    request.uri,
                                    request.sentHeaders,
                                    request.body,
                                    settings)));
                      } catch (IOException | RuntimeException e) {
                        sink.error(e);
                      }
                    })));
  }

  private static final class Request extends AbstractClientHttpRequest {
    private final HttpMethod method;
    private final URI uri;
    private final HttpHeaders sentHeaders = new HttpHeaders();
    private byte[] body = {};

    Request(HttpMethod method, URI uri) {
      this.method = method;
      this.uri = uri;
    }

    @Override
    public HttpMethod getMethod() {
      return method;
    }

    @Override
    public URI getURI() {
      return uri;
    }

    @Override
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // Spring declares it so.
    public <T> T getNativeRequest() {
      return (T) this;
    }

    @Override
    public DataBufferFactory bufferFactory() {
      return BUFFERS;
    }

    @Override
    public Mono<Void> writeWith(Publisher<? extends DataBuffer> parts) {
      return doCommit(() -> DataBufferUtils.join(parts).doOnNext(this::consumeBody).then());
    }

    private void consumeBody(DataBuffer buffer) {
      body = new byte[buffer.readableByteCount()];
      DataBufferUtils.release(buffer.read(body));
    }

    @Override
    public Mono<Void> writeAndFlushWith(
        Publisher<? extends Publisher<? extends DataBuffer>> parts) {
      return writeWith(Flux.concat(parts));
    }

    @Override
    public Mono<Void> setComplete() {
      return doCommit();
    }

    @Override
    protected void applyHeaders() {
      sentHeaders.addAll(getHeaders());
    }

    @Override
    protected void applyCookies() {
      String cookies =
          getCookies().values().stream()
              .flatMap(List::stream)
              .map(Object::toString)
              .collect(Collectors.joining("; "));
      if (!cookies.isEmpty()) {
        sentHeaders.add(HttpHeaders.COOKIE, cookies);
      }
    }
  }

  private static final class Response extends AbstractClientHttpResponse {
    Response(HttpMessage message) {
      super(
          HttpStatusCode.valueOf(message.getStatusCode()),
          SpringHeaders.copyFrom(message),
          parseCookies(message),
          Flux.just(message.getBody()).filter(body -> body.length > 0).map(BUFFERS::wrap));
    }

    private static MultiValueMap<String, ResponseCookie> parseCookies(HttpMessage message) {
      MultiValueMap<String, ResponseCookie> cookies = new LinkedMultiValueMap<>();
      for (String header : message.getHeaderValues(HttpHeaders.SET_COOKIE)) {
        // Like Reactor Netty, this skips an invalid cookie, whose header remains.
        if (ClientCookieDecoder.STRICT.decode(header) instanceof DefaultCookie cookie) {
          cookies.add(
              cookie.name(),
              ResponseCookie.fromClientResponse(cookie.name(), cookie.value())
                  .domain(cookie.domain())
                  .path(cookie.path())
                  .maxAge(cookie.maxAge())
                  .secure(cookie.isSecure())
                  .httpOnly(cookie.isHttpOnly())
                  .partitioned(cookie.isPartitioned())
                  .sameSite(cookie.sameSite() == null ? null : cookie.sameSite().name())
                  .build());
        }
      }
      return cookies;
    }
  }
}
