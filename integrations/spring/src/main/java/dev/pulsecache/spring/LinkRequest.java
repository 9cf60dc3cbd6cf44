package dev.pulsecache.spring;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.runtime.handler.HandlerContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.api.HttpService;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpMethod;
import org.springframework.http.HttpStatus;
import org.springframework.http.HttpStatusCode;
import org.springframework.http.client.AbstractClientHttpRequest;
import org.springframework.http.client.ClientHttpResponse;

/** An HTTP request to a service of the cluster. The key of a GET is its target and its headers. */
final class LinkRequest extends AbstractClientHttpRequest {
  private static final Map<String, HttpService> servicesByName = new ConcurrentHashMap<>();

  private final EmbeddedNode node;
  private final URI uri;
  private final HttpMethod method;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  LinkRequest(EmbeddedNode node, URI uri, HttpMethod method) {
    this.node = node;
    this.uri = uri;
    this.method = method;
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
  protected OutputStream getBodyInternal(HttpHeaders headers) {
    return body;
  }

  @Override
  protected ClientHttpResponse executeInternal(HttpHeaders headers) throws IOException {
    HttpService service = servicesByName.computeIfAbsent(uri.getAuthority(), HttpService::of);
    headers.set(HttpHeaders.HOST, uri.getAuthority());
    HttpMessage request =
        ApplicationBridge.createRequest(
            method.name(), getTarget(), SpringHeaders.listEntries(headers), body.toByteArray());
    TrackingScope scope = TrackingScope.getCurrent();
    boolean isRead = method.equals(HttpMethod.GET);
    if (!isRead) {
      node.monitor.markUncacheable(scope, InputMonitor.Reason.WRITE);
    }
    HandlerContext context = isRead ? scope.findContext() : null;
    if (context == null) {
      context =
          node.serviceNode.createClientContext(
              SpringHeaders.toTraceContext(headers.getFirst("traceparent")));
    }
    try {
      return new Response(
          isRead
              ? context.call(service.readEndpoint(), request)
              : context.call(service.writeEndpoint(), request));
    } catch (ServiceException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private String getTarget() {
    String path = uri.getRawPath().isEmpty() ? "/" : uri.getRawPath();
    return uri.getRawQuery() == null ? path : path + "?" + uri.getRawQuery();
  }

  static final class Response implements ClientHttpResponse {
    private final HttpStatusCode statusCode;
    private final HttpHeaders headers;
    private final InputStream body;

    private Response(HttpMessage message) {
      byte[] bytes = HttpMessage.CODEC.encode(message);
      int bodyLength = bytes.length - message.getBodyOffset();
      statusCode = HttpStatusCode.valueOf(message.getStatusCode());
      headers = SpringHeaders.copyFrom(message);
      headers.setContentLength(bodyLength);
      body = new ByteArrayInputStream(bytes, message.getBodyOffset(), bodyLength);
    }

    @Override
    public HttpStatusCode getStatusCode() {
      return statusCode;
    }

    @Override
    public String getStatusText() {
      return statusCode instanceof HttpStatus status ? status.getReasonPhrase() : "";
    }

    @Override
    public HttpHeaders getHeaders() {
      return headers;
    }

    @Override
    public InputStream getBody() {
      return body;
    }

    @Override
    public void close() {}
  }
}
