package dev.pulsecache.sidecar.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pulsecache.api.Codec;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * An immutable HTTP request or response. Its encoding is the HTTP/1.1 message without framing
 * headers, so the encoding of a request, which is its cache key, covers every header.
 */
public final class HttpMessage {
  /** Neither direction copies. */
  public static final Codec<HttpMessage> CODEC =
      new Codec<>() {
        @Override
        public byte[] encode(HttpMessage message) {
          return message.bytes;
        }

        @Override
        public HttpMessage decode(byte[] bytes) {
          for (int index = 2; index < bytes.length; index++) {
            if (bytes[index] == '\n' && bytes[index - 2] == '\n') {
              return new HttpMessage(bytes, index + 1);
            }
          }
          throw new IllegalArgumentException(
              "the HTTP message has no empty line after its headers");
        }

        @Override
        public boolean preservesValues() {
          return true;
        }

        @Override
        public boolean isImmutable() {
          return true;
        }
      };

  private static final String CRLF = "\r\n";

  private final byte[] bytes;
  private final int bodyOffset;

  private HttpMessage(byte[] bytes, int bodyOffset) {
    this.bytes = bytes;
    this.bodyOffset = bodyOffset;
  }

  /**
   * Returns a request.
   *
   * @param target a percent-encoded path with an optional query
   * @throws IllegalArgumentException if a part contains a character that HTTP prohibits there
   */
  public static HttpMessage createRequest(
      String method, String target, Iterable<Map.Entry<String, String>> headers, byte[] body) {
    checkToken("method", method);
    if (!target.startsWith("/") || target.chars().anyMatch(code -> code <= ' ' || code > 0xFF)) {
      throw new IllegalArgumentException("target must be a percent-encoded path: " + target);
    }
    return createMessage(method + " " + target + " HTTP/1.1", headers, ByteBuffer.wrap(body));
  }

  /** Returns a response whose body is the concatenation of {@code bodyParts}, which it consumes. */
  public static HttpMessage createResponse(
      int statusCode, Iterable<Map.Entry<String, String>> headers, ByteBuffer... bodyParts) {
    return createMessage("HTTP/1.1 " + HttpResponseStatus.valueOf(statusCode), headers, bodyParts);
  }

  /** Returns a response to HEAD, which states the length of the body that it omits. */
  public static HttpMessage createHeadResponse(
      int statusCode, Iterable<Map.Entry<String, String>> headers, long contentLength) {
    String head = createResponse(statusCode, headers).getHead();
    return CODEC.decode(
        (head + "Content-Length: " + contentLength + CRLF + CRLF).getBytes(ISO_8859_1));
  }

  /** Returns the method of a request. */
  public String getMethod() {
    return getStartLineField(0);
  }

  /** Returns the path and query of a request. */
  public String getTarget() {
    return getStartLineField(1);
  }

  /** Returns the status code of a response. */
  public int getStatusCode() {
    return Integer.parseInt(getStartLineField(1));
  }

  /** Returns the values of the header {@code name}, which is case-insensitive. */
  public List<String> getHeaderValues(String name) {
    return getHeaders().stream()
        .filter(header -> header.getKey().equalsIgnoreCase(name))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns the name and value of each header line. */
  public List<Map.Entry<String, String>> getHeaders() {
    return getHead()
        .lines()
        .skip(1)
        .map(
            line -> {
              int colonIndex = line.indexOf(':');
              return Map.entry(
                  line.substring(0, colonIndex), line.substring(colonIndex + 1).strip());
            })
        .toList();
  }

  /** Returns the start line and the header lines, each ending with CRLF. */
  public String getHead() {
    return new String(bytes, 0, bodyOffset - CRLF.length(), ISO_8859_1);
  }

  /** Returns a copy of the body. */
  public byte[] getBody() {
    return Arrays.copyOfRange(bytes, bodyOffset, bytes.length);
  }

  /** Returns the index of the body in the encoding of {@link #CODEC}. */
  public int getBodyOffset() {
    return bodyOffset;
  }

  /** Returns the start line only, since headers may hold credentials. */
  @Override
  public String toString() {
    return getHead().lines().findFirst().orElse("");
  }

  private String getStartLineField(int index) {
    int length = 0;
    while (bytes[length] != '\r') {
      length++;
    }
    return new String(bytes, 0, length, ISO_8859_1).split(" ", 3)[index];
  }

  private static HttpMessage createMessage(
      String startLine, Iterable<Map.Entry<String, String>> headers, ByteBuffer... bodyParts) {
    var head = new StringBuilder(256).append(startLine).append(CRLF);
    for (Map.Entry<String, String> header : headers) {
      String name = header.getKey();
      checkToken("header name", name);
      if (HttpHeaderValidationUtil.validateValidHeaderValue(header.getValue()) != -1) {
        throw new IllegalArgumentException("header " + name + " has a prohibited character");
      }
      if (!name.equalsIgnoreCase("Content-Length") && !name.equalsIgnoreCase("Transfer-Encoding")) {
        head.append(name).append(": ").append(header.getValue()).append(CRLF);
      }
    }
    byte[] headBytes = head.append(CRLF).toString().getBytes(ISO_8859_1);
    int bodyLength = 0;
    for (ByteBuffer part : bodyParts) {
      bodyLength += part.remaining();
    }
    ByteBuffer bytes = ByteBuffer.allocate(headBytes.length + bodyLength);
    bytes.put(headBytes);
    for (ByteBuffer part : bodyParts) {
      bytes.put(part);
    }
    return new HttpMessage(bytes.array(), headBytes.length);
  }

  private static void checkToken(String field, String token) {
    if (token.isEmpty() || HttpHeaderValidationUtil.validateToken(token) != -1) {
      throw new IllegalArgumentException(field + " is not an HTTP token: " + token);
    }
  }
}
