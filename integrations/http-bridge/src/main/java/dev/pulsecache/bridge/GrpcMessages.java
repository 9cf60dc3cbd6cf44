package dev.pulsecache.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The form in which a cacheable gRPC call travels on links and is cached: the {@link HttpMessage}
 * of its HTTP/2 request or response. Binary metadata stays in Base64, and the body is the
 * length-prefixed message as it was sent. A trailer is a header line whose name starts with {@code
 * ~}, which no metadata name contains.
 */
public final class GrpcMessages {
  public static final String STATUS_TRAILER = "grpc-status";
  public static final String MESSAGE_TRAILER = "grpc-message";
  public static final String TIMEOUT_HEADER = "grpc-timeout";
  public static final String AUTHORITY_HEADER = "host";
  public static final String CACHE_STATUS_TRAILER = "cache-status";
  public static final Map.Entry<String, String> CONTENT_TYPE =
      Map.entry("content-type", "application/grpc");

  // The status codes of gRPC.
  public static final int OK = 0;
  public static final int DEADLINE_EXCEEDED = 4;
  public static final int NOT_FOUND = 5;
  public static final int FAILED_PRECONDITION = 9;
  public static final int UNAVAILABLE = 14;

  private static final String TRAILER_PREFIX = "~";
  private static final String BINARY_TRACING_HEADER = "grpc-trace-bin";

  /**
   * What HTTP/2 prohibits or a transport sets (RFC 9113, section 8.2.2), and the sidecar's names.
   */
  private static final Set<String> RESERVED_NAMES =
      Stream.of(
              "Connection",
              "Keep-Alive",
              "Proxy-Connection",
              "Upgrade",
              "TE",
              Messages.CONTEXT_HEADER,
              Messages.MARKER_HEADER)
          .map(name -> name.toLowerCase(Locale.ROOT))
          .collect(Collectors.toUnmodifiableSet());

  private static final int MAX_ENDPOINT_METHOD_LENGTH = 100;

  /** The metadata of a message. A response without headers is a Trailers-Only one. */
  public record Fields(
      List<Map.Entry<String, String>> headers, List<Map.Entry<String, String>> trailers) {}

  /** A request, whose encoding is its cache key, and the tracing metadata that it left out. */
  public record TracedRequest(HttpMessage message, @Nullable String traceContext) {}

  private GrpcMessages() {}

  /** Returns the endpoint of a method, such as {@code catalog.shop-Catalog-GetProduct}. */
  public static ReadEndpoint<HttpMessage, HttpMessage> createEndpoint(
      String service, String fullMethodName) {
    String method = fullMethodName.replaceAll("\\W", "-");
    if (method.length() > MAX_ENDPOINT_METHOD_LENGTH) {
      String hash = "%08x".formatted(fullMethodName.hashCode());
      method =
          hash + method.substring(method.length() - MAX_ENDPOINT_METHOD_LENGTH + hash.length());
    }
    return ReadEndpoint.of(service + "." + method, HttpMessage.CODEC, HttpMessage.CODEC);
  }

  /**
   * Returns a request with exactly the metadata that the method will see, sorted by name.
   *
   * @throws IllegalArgumentException if HTTP prohibits a character of {@code metadata}
   */
  public static TracedRequest createRequest(
      String fullMethodName,
      String authority,
      List<Map.Entry<String, String>> metadata,
      List<String> ignoredNames,
      byte[] body) {
    HttpHeaders headers = new DefaultHttpHeaders();
    metadata.forEach(entry -> headers.add(entry.getKey(), entry.getValue()));
    String traceContext = Messages.encodeTraceContext(headers);
    boolean hasTracedBaggage =
        headers.contains(Messages.BAGGAGE_HEADER) && headers.contains(Messages.TRACEPARENT);
    RESERVED_NAMES.forEach(headers::remove);
    Messages.removeTracingHeaders(headers);
    headers.remove(TIMEOUT_HEADER).remove(BINARY_TRACING_HEADER);
    Messages.removeIgnoredHeaders(headers, ignoredNames);
    if (hasTracedBaggage && headers.contains(Messages.BAGGAGE_HEADER)) {
      headers.set(Messages.TRACEPARENT, Messages.PLACEHOLDER_TRACEPARENT);
    }
    headers.set(AUTHORITY_HEADER, authority);
    if (!headers.contains(CONTENT_TYPE.getKey())) {
      headers.set(CONTENT_TYPE.getKey(), CONTENT_TYPE.getValue());
    }
    List<Map.Entry<String, String>> entries = headers.entries();
    entries.sort(Map.Entry.comparingByKey()); // Stable, so the values of a name keep their order.
    return new TracedRequest(
        HttpMessage.createRequest("POST", "/" + fullMethodName, entries, body), traceContext);
  }

  /**
   * Returns a response without the metadata that describes one hop.
   *
   * @throws IllegalArgumentException if HTTP prohibits a character of {@code fields}
   */
  public static HttpMessage createResponse(Fields fields, ByteBuffer... body) {
    List<Map.Entry<String, String>> lines = new ArrayList<>();
    addResponseLines(lines, "", fields.headers());
    addResponseLines(lines, TRAILER_PREFIX, fields.trailers());
    return HttpMessage.createResponse(200, lines, body);
  }

  private static void addResponseLines(
      List<Map.Entry<String, String>> lines,
      String prefix,
      List<Map.Entry<String, String>> entries) {
    for (Map.Entry<String, String> entry : entries) {
      String name = entry.getKey();
      if (name.equals(MESSAGE_TRAILER)) { // HTTP/1.1 permits no leading space.
        lines.add(Map.entry(prefix + name, entry.getValue().replaceFirst("^ ", "%20")));
      } else if (!RESERVED_NAMES.contains(name)) {
        lines.add(Map.entry(prefix + name, entry.getValue()));
      }
    }
  }

  /**
   * Returns the {@code fields} of a sidecar's application without those that describe one run: its
   * expiry, its trace, and the time that an HTTP/2 library adds.
   */
  public static Fields removeRunMetadata(Fields fields) {
    return new Fields(
        fields.headers().stream().filter(entry -> !describesRun(entry)).toList(),
        fields.trailers().stream().filter(entry -> !describesRun(entry)).toList());
  }

  private static boolean describesRun(Map.Entry<String, String> entry) {
    String name = entry.getKey();
    return Messages.isTracingHeader(name)
        || name.equals(BINARY_TRACING_HEADER)
        || name.equalsIgnoreCase(Freshness.EXPIRY_HEADER)
        || (name.equals("date") && DateFormatter.parseHttpDate(entry.getValue()) != null);
  }

  /** Escapes only what gRPC requires, since grpc-js does not decode every other escape. */
  public static String encodeStatusMessage(String message) {
    var text = new StringBuilder();
    for (byte code : message.getBytes(UTF_8)) {
      if (code >= ' ' && code <= '~' && code != '%') {
        text.append((char) code);
      } else {
        text.append('%').append(HexFormat.of().withUpperCase().toHexDigits(code));
      }
    }
    return text.toString().replaceAll("^ | $", "%20"); // A field cannot start or end with a space.
  }

  /** Unlike {@link HttpMessage#getHeaders}, keeps the trailing spaces of a status message. */
  public static Fields readFields(HttpMessage message) {
    var fields = new Fields(new ArrayList<>(), new ArrayList<>());
    String head = message.getHead();
    for (int start = head.indexOf('\n') + 1; start < head.length(); ) {
      boolean isTrailer = head.startsWith(TRAILER_PREFIX, start);
      int colonIndex = head.indexOf(':', start);
      int end = head.indexOf('\r', colonIndex);
      (isTrailer ? fields.trailers() : fields.headers())
          .add(
              Map.entry(
                  head.substring(start + (isTrailer ? TRAILER_PREFIX.length() : 0), colonIndex),
                  head.substring(colonIndex + ": ".length(), end)));
      start = end + "\r\n".length();
    }
    return fields;
  }

  /** Returns the last value of {@code name}, or null. */
  public static @Nullable String findValue(List<Map.Entry<String, String>> entries, String name) {
    for (Map.Entry<String, String> entry : entries.reversed()) {
      if (entry.getKey().equals(name)) {
        return entry.getValue();
      }
    }
    return null;
  }

  /** Returns why a response with these trailers must not be cached, or null. */
  public static @Nullable UnsavedReason findUnsavedReason(Fields fields) {
    String code = findValue(fields.trailers(), STATUS_TRAILER);
    return String.valueOf(OK).equals(code) || String.valueOf(NOT_FOUND).equals(code)
        ? null
        : UnsavedReason.ERROR;
  }

  /**
   * Returns the status code of a call whose method did not answer, or null if the call must be
   * repeated as plain gRPC: the callee lacks the endpoint, or a link cannot carry the call exactly.
   */
  public static @Nullable Integer findFailureCode(ServiceException.Kind kind) {
    return switch (kind) {
      case OVERLOADED, UNAVAILABLE -> UNAVAILABLE;
      case OUTCOME_UNKNOWN -> DEADLINE_EXCEEDED;
      default -> null;
    };
  }

  /** Returns whether {@code fullMethodName} is that of a probe, which continues during a drain. */
  public static boolean isHealthCheck(String fullMethodName) {
    return fullMethodName.startsWith("grpc.health.");
  }
}
