package dev.pulsecache.http.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * An immutable, encoded status line and headers, which many responses can share. The server adds
 * {@code Date}, {@code Content-Length} and {@code Connection}.
 */
public final class ResponseHead {
  private final byte[] bytes;
  private final boolean permitsBody;

  /** Takes a valid status line and valid header lines, each ending with CRLF. */
  public ResponseHead(String text) {
    this(
        text.getBytes(ISO_8859_1),
        !text.startsWith("HTTP/1.1 204") && !text.startsWith("HTTP/1.1 304"));
  }

  private ResponseHead(byte[] bytes, boolean permitsBody) {
    this.bytes = bytes;
    this.permitsBody = permitsBody;
  }

  /** Returns a copy to which the server adds neither a body nor {@code Content-Length}. */
  public ResponseHead withoutBody() {
    return new ResponseHead(bytes, false);
  }

  /**
   * Returns a head with {@code Cache-Control: no-store}, so that no other cache serves it stale.
   */
  public static ResponseHead of(int statusCode, String contentType) {
    return new ResponseHead("HTTP/1.1 " + HttpResponseStatus.valueOf(statusCode) + "\r\n")
        .withHeader("Content-Type", contentType)
        .withHeader("Cache-Control", "no-store");
  }

  /** Returns a copy with one more header. */
  public ResponseHead withHeader(String name, String value) {
    if (HttpHeaderValidationUtil.validateToken(name) != -1
        || HttpHeaderValidationUtil.validateValidHeaderValue(value) != -1) {
      throw new IllegalArgumentException("Header " + name + " contains a prohibited character");
    }
    return new ResponseHead(new String(bytes, ISO_8859_1) + name + ": " + value + "\r\n");
  }

  boolean permitsBody() {
    return permitsBody;
  }

  byte[] getBytes() {
    return bytes;
  }
}
