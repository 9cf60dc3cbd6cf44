package dev.pulsecache.http.server;

import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** An error that is answered as {@code application/problem+json} (RFC 9457). */
public final class ProblemException extends RuntimeException {
  private final int statusCode;
  private final transient ResponseHead head;
  private transient volatile byte @Nullable [] body;

  /** Creates a problem. Status 503 carries {@code Retry-After}. */
  public ProblemException(int statusCode, String detail) {
    this(statusCode, detail, createHead(statusCode));
  }

  private ProblemException(int statusCode, String detail, ResponseHead head) {
    // Load shedding creates one per request, so there is no stack trace.
    super(detail, null, false, false);
    this.statusCode = statusCode;
    this.head = head;
  }

  /** Returns a copy whose response has one more header. */
  public ProblemException withHeader(String name, String value) {
    return new ProblemException(
        statusCode, String.valueOf(getMessage()), head.withHeader(name, value));
  }

  public int getStatusCode() {
    return statusCode;
  }

  ResponseHead getHead() {
    return head;
  }

  byte[] getBody() {
    byte[] encoded = body;
    if (encoded == null) {
      encoded = encodeBody();
      body = encoded;
    }
    return encoded;
  }

  private byte[] encodeBody() {
    JsonMapper mapper = JsonMapper.shared();
    return mapper.writeValueAsBytes(
        mapper
            .createObjectNode()
            .put("type", "about:blank")
            .put("title", HttpResponseStatus.valueOf(statusCode).reasonPhrase())
            .put("status", statusCode)
            .put("detail", getMessage()));
  }

  private static ResponseHead createHead(int statusCode) {
    ResponseHead head = ResponseHead.of(statusCode, "application/problem+json");
    return statusCode == 503 ? head.withHeader("Retry-After", "1") : head;
  }
}
