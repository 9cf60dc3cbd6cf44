package dev.pulsecache.spring;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;
import org.springframework.util.StringUtils;

/** The ids of a trace or a request, which are in no key and so must be in no saved result. */
final class TracingIds {
  private static final Pattern HEADER_NAME =
      Pattern.compile("(?i)trace(parent|state)|b3|x-b3-.*|x-request-id");
  private static final Pattern ID = Pattern.compile("(?<=x-request-id: ).+|\\p{XDigit}{16,}");

  private TracingIds() {}

  static boolean isTracingHeader(String name) {
    return HEADER_NAME.matcher(name).matches();
  }

  /** Returns the ids in the {@code traceContext} of a forwarded request. */
  static List<String> parseIds(@Nullable String traceContext) {
    return traceContext == null
        ? List.of()
        : ID.matcher(traceContext).results().map(MatchResult::group).toList();
  }

  static List<String> listMdcIds() {
    return Input.MdcMap.TRACING_NAMES.stream()
        .map(MDC::get)
        .filter(StringUtils::hasLength)
        .toList();
  }

  static boolean containsAny(byte[] output, List<String> ids) {
    return !ids.isEmpty() && ids.stream().anyMatch(new String(output, ISO_8859_1)::contains);
  }
}
