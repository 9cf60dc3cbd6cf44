package dev.pulsecache.spring.tracking;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import jakarta.servlet.http.HttpServletResponse;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;
import org.springframework.util.StringUtils;

/** The ids of a trace or a request, which are in no key and so must be in no saved result. */
public final class TracingIds {
  private static final Pattern HEADER_NAME =
      Pattern.compile("(?i)trace(parent|state)|b3|x-b3-.*|x-request-id");
  private static final Pattern ID = Pattern.compile("(?<=x-request-id: ).+|\\p{XDigit}{16,}");

  private TracingIds() {}

  public static boolean isTracingHeader(String name) {
    return HEADER_NAME.matcher(name).matches();
  }

  /** Returns the ids in the {@code traceContext} of a forwarded request. */
  public static List<String> parseIds(@Nullable String traceContext) {
    return traceContext == null
        ? List.of()
        : ID.matcher(traceContext).results().map(MatchResult::group).toList();
  }

  /** Returns the part of {@code uuid} that remains if it is shortened or loses its hyphens. */
  static String abbreviateId(String uuid) {
    return uuid.substring(0, Math.min(uuid.length(), 8));
  }

  /** Returns whether a header that would be cached with {@code response} has one of {@code ids}. */
  public static boolean hasHeaderWithAny(HttpServletResponse response, List<String> ids) {
    return response.getHeaderNames().stream()
        .filter(name -> !isTracingHeader(name))
        .flatMap(name -> response.getHeaders(name).stream())
        .anyMatch(value -> ids.stream().anyMatch(value::contains));
  }

  public static List<String> listMdcIds() {
    return Input.MdcMap.TRACING_NAMES.stream()
        .map(MDC::get)
        .filter(StringUtils::hasLength)
        .toList();
  }

  public static boolean containsAny(byte[] output, List<String> ids) {
    return !ids.isEmpty() && ids.stream().anyMatch(new String(output, ISO_8859_1)::contains);
  }
}
