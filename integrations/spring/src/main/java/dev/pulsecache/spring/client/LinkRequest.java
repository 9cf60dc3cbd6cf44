package dev.pulsecache.spring.client;

import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.spring.web.SpringHeaders;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpMethod;
import org.springframework.http.HttpStatus;
import org.springframework.http.HttpStatusCode;
import org.springframework.http.client.AbstractClientHttpRequest;
import org.springframework.http.client.ClientHttpResponse;

/** A {@code RestClient} request to a service of the cluster. */
final class LinkRequest extends AbstractClientHttpRequest {
  private final ClusterCalls calls;
  private final CallSettings settings;
  private final URI uri;
  private final HttpMethod method;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  LinkRequest(ClusterCalls calls, CallSettings settings, URI uri, HttpMethod method) {
    this.settings = settings;
    this.calls = calls;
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
    return new Response(
        calls.sendRequest(method.name(), uri, headers, body.toByteArray(), settings));
  }

  private static final class Response implements ClientHttpResponse {
    private final HttpStatusCode statusCode;
    private final HttpHeaders headers;
    private final InputStream body;

    private Response(HttpMessage message) {
      byte[] bytes = HttpMessage.CODEC.encode(message);
      int bodyLength = bytes.length - message.getBodyOffset();
      statusCode = HttpStatusCode.valueOf(message.getStatusCode());
      headers = SpringHeaders.copyFrom(message);
      if (headers.getContentLength() < 0) { // A response to HEAD has its own.
        headers.setContentLength(bodyLength);
      }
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
