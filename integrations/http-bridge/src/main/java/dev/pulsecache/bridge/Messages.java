package dev.pulsecache.bridge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.http.server.ResponseHead;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.transport.WireLimits;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between HTTP exchanges and the messages that travel on links. */
public final class Messages {
  /**
   * The dummy address of RFC 7600, which is in no internal range. Several frameworks skip the value
   * "unknown", and then use the connection's loopback address.
   */
  public static final String UNKNOWN_ADDRESS = "192.0.0.8";

  public static final String CONTEXT_HEADER = "Pulse-Context";

  /** Names the version of the application that permits the save of a response. */
  public static final String MARKER_HEADER = "Pulse-Cacheable";

  /** Headers that each hop generates for itself. */
  private static final List<AsciiString> HOP_HEADERS =
      listNames(
          "Connection",
          "Keep-Alive",
          "Proxy-Connection",
          "Proxy-Authorization",
          "Proxy-Authenticate",
          "Proxy-Authentication-Info",
          "TE",
          "Trailer",
          "Transfer-Encoding",
          "Upgrade",
          "Content-Length",
          "Expect",
          CONTEXT_HEADER,
          MARKER_HEADER);

  private static final String REQUEST_ID = "x-request-id";

  private static final Pattern MARKER_LINE =
      Pattern.compile("(?i)(?<=\n)" + MARKER_HEADER + ":[^\n]*\n");

  static final AsciiString TRACEPARENT = AsciiString.cached("traceparent");
  private static final List<AsciiString> OTHER_TRACING_HEADERS =
      listNames(
          "tracestate",
          "b3",
          "x-b3-traceid",
          "x-b3-spanid",
          "x-b3-parentspanid",
          "x-b3-sampled",
          "x-b3-flags",
          REQUEST_ID,
          "x-amzn-trace-id",
          "x-cloud-trace-context",
          "uber-trace-id",
          "sentry-trace",
          "elastic-apm-traceparent",
          "newrelic",
          "x-ot-span-context",
          "x-datadog-trace-id",
          "x-datadog-parent-id",
          "x-datadog-sampling-priority",
          "x-datadog-origin",
          "x-datadog-tags",
          "x-request-start",
          "cf-ray",
          "x-amz-cf-id",
          "x-azure-ref");

  private static final Set<String> TRACING_NAMES =
      Stream.concat(Stream.of(TRACEPARENT), OTHER_TRACING_HEADERS.stream())
          .map(AsciiString::toString)
          .collect(Collectors.toUnmodifiableSet());

  /**
   * The {@code traceparent} of a cacheable request with {@code baggage}, which Brave reads only
   * beside one. It is constant, so that it can be in a key, and it is not sampled.
   */
  static final String PLACEHOLDER_TRACEPARENT =
      "00-00000000000000000000000000000001-0000000000000001-00";

  static final String BAGGAGE_HEADER = "baggage";

  private Messages() {}

  static boolean isTracingHeader(String lowerCaseName) {
    return TRACING_NAMES.contains(lowerCaseName);
  }

  /** Returns the request as the application will see it. Modifies the exchange's headers. */
  public static HttpMessage createRequest(
      HttpExchange exchange, String method, String target, List<String> ignoredHeaders) {
    HttpHeaders headers = exchange.getRequest().headers();
    removeUnforwardedHeaders(method, headers);
    removeIgnoredHeaders(headers, ignoredHeaders);
    try {
      return HttpMessage.createRequest(method, target, headers, exchange.getRequestBody());
    } catch (IllegalArgumentException e) {
      throw new ProblemException(400, String.valueOf(e.getMessage()));
    }
  }

  /** An entry sidecar adds the address in two headers, and its application may relay both. */
  static void removeIgnoredHeaders(HttpHeaders headers, List<String> ignoredNames) {
    for (String name : ignoredNames) {
      headers.remove(name);
      if (name.equalsIgnoreCase("X-Forwarded-For")) {
        headers.set(
            "Forwarded",
            headers.getAll("Forwarded").stream().map(Messages::hideAddresses).toList());
      }
    }
  }

  /**
   * Replaces the clients' addresses in a value of {@code Forwarded}, and keeps its host and
   * protocol.
   */
  public static String hideAddresses(String forwarded) {
    return forwarded.replaceAll("(?i)for=[^;,]*", "for=" + UNKNOWN_ADDRESS);
  }

  /** Returns whether {@code method} goes to a service's read endpoint. */
  public static boolean isRead(String method) {
    return method.equals("GET") || method.equals("HEAD");
  }

  /** Returns a server's response without the headers of its hop. Modifies {@code headers}. */
  public static HttpMessage createResponse(
      String requestMethod, int statusCode, HttpHeaders headers, ByteBuffer... bodyParts) {
    String contentLength = headers.get(HttpHeaderNames.CONTENT_LENGTH);
    removeHopHeaders(headers.remove(HttpHeaderNames.DATE));
    return requestMethod.equals("HEAD") && contentLength != null
        ? HttpMessage.createHeadResponse(statusCode, headers, Long.parseLong(contentLength))
        : HttpMessage.createResponse(statusCode, headers, bodyParts);
  }

  public static HttpMessage createJsonResponse(byte[] json) {
    return HttpMessage.createResponse(
        200,
        List.of(
            Map.entry("Content-Type", "application/json"), Map.entry("Cache-Control", "no-store")),
        ByteBuffer.wrap(json));
  }

  /** Sends {@code response} with the additional, CRLF-terminated {@code headerLines}. */
  public static void sendResponse(HttpExchange exchange, HttpMessage response, String headerLines) {
    var head = new ResponseHead(response.getHead() + headerLines);
    byte[] bytes = HttpMessage.CODEC.encode(response);
    // The response to a forwarded HEAD has its own Content-Length, or none.
    boolean isHeadResponse =
        exchange.getRequest().method().equals(HttpMethod.HEAD)
            && response.getBodyOffset() == bytes.length;
    exchange.sendResponse(
        isHeadResponse ? head.withoutBody() : head, bytes, response.getBodyOffset());
  }

  public static void removeHopHeaders(HttpHeaders headers) {
    for (String options : headers.getAll(HttpHeaderNames.CONNECTION)) {
      for (String name : options.split(",", -1)) {
        headers.remove(name.strip());
      }
    }
    HOP_HEADERS.forEach(headers::remove);
  }

  /** A write keeps its request id, by which an application may recognize a duplicate. */
  static void removeUnforwardedHeaders(String method, HttpHeaders headers) {
    removeHopHeaders(headers);
    List<String> requestIds = isRead(method) ? List.of() : headers.getAll(REQUEST_ID);
    removeTracingHeaders(headers);
    headers.add(REQUEST_ID, requestIds);
  }

  /**
   * Returns a callee's response without its marker, which an application could relay as its own. A
   * callee whose sidecar predates the marker leaves it in.
   */
  public static HttpMessage removeMarker(HttpMessage response) {
    if (response.getHeaderValues(MARKER_HEADER).isEmpty()) {
      return response;
    }
    byte[] bytes = HttpMessage.CODEC.encode(response);
    byte[] head = MARKER_LINE.matcher(response.getHead()).replaceAll("").getBytes(ISO_8859_1);
    int headLength = response.getHead().length();
    return HttpMessage.CODEC.decode(
        ByteBuffer.allocate(head.length + bytes.length - headLength)
            .put(head)
            .put(bytes, headLength, bytes.length - headLength)
            .array());
  }

  public static void removeTracingHeaders(HttpHeaders headers) {
    headers.remove(TRACEPARENT);
    OTHER_TRACING_HEADERS.forEach(headers::remove);
  }

  /**
   * Returns a call's trace context: the {@code traceparent} value, if any, then CRLF and a header
   * line for each other tracing header that fits.
   */
  public static @Nullable String encodeTraceContext(HttpHeaders headers) {
    String context = Objects.requireNonNullElse(HttpExchange.findTraceparent(headers), "");
    for (AsciiString name : OTHER_TRACING_HEADERS) {
      String value = headers.get(name);
      String extended = value == null ? context : context + "\r\n" + name + ": " + value;
      // A character of a header takes up to two bytes in UTF-8.
      if (extended.length() <= WireLimits.MAX_STRING_BYTES / 2) {
        context = extended;
      }
    }
    return context.isEmpty() ? null : context;
  }

  /** Returns the header lines of a trace context, for a request with {@code method}. */
  static String decodeTraceContext(@Nullable String context, String method) {
    if (context == null) {
      return "";
    }
    return (context.startsWith("\r\n") ? context.substring(2) : TRACEPARENT + ": " + context)
        .lines()
        .filter(line -> isRead(method) || !line.startsWith(REQUEST_ID))
        .map(line -> line + "\r\n")
        .collect(Collectors.joining());
  }

  private static List<AsciiString> listNames(String... names) {
    return Stream.of(names).map(AsciiString::cached).toList();
  }
}
