package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getToken;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.sdk.testing.junit5.OpenTelemetryExtension;
import io.opentelemetry.sdk.trace.data.SpanData;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TracingTest extends SidecarTestBase {
  private static final String TRACE_ID = "a".repeat(32);
  private static final String ROOT_SPAN_ID = "b".repeat(16);

  @RegisterExtension
  static final OpenTelemetryExtension TELEMETRY = OpenTelemetryExtension.create();

  @Test
  void tracesCallsHandlersAndBarriersOfASampledRequest() throws Exception {
    shop.addRoute(
        "/cached/price",
        exchange -> {
          String method = exchange.getRequestMethod();
          var row =
              shop.sendOutbound(
                  method + " /store/price?key=[1]",
                  method.equals("PUT") ? "5" : "",
                  getToken(exchange));
          sendResponse(exchange, 200, row.body());
        });
    shop.addRelay("/unlisted", "GET /http://calculator/get_total?count=3");

    assertThat(traceRequest("PUT /cached/price", "01"))
        .containsExactly(
            "SERVER shop.http_write write",
            " CLIENT $store-0-of-1.write write",
            "  INTERNAL write barrier null");

    assertThat(traceRequest("GET /unlisted", "01"))
        .satisfiesExactly(
            span -> assertThat(span).isEqualTo("SERVER shop.http_read miss"),
            span -> assertThat(span).startsWith(" CLIENT calculator.get_total"),
            span -> assertThat(span).startsWith("  SERVER calculator.get_total"),
            span -> assertThat(span).startsWith("   CLIENT shop.http_read"),
            span -> assertThat(span).startsWith("    SERVER shop.http_read"),
            span -> assertThat(span).startsWith("     CLIENT $store-0-of-1.get"));

    shop.fetchUntilHit("/cached/price");
    assertThat(traceRequest("GET /cached/price", "01"))
        .containsExactly("SERVER shop.http_read hit");
    assertThat(traceRequest("GET /unlisted", "00")).isEmpty();
  }

  /** Returns the spans of one request as an indented tree. */
  private List<String> traceRequest(String request, String flags) throws IOException {
    TELEMETRY.clearSpans();
    shop.sendInbound(request, "traceparent", "00-" + TRACE_ID + "-" + ROOT_SPAN_ID + "-" + flags);
    assertThat(TELEMETRY.getSpans()).allMatch(span -> span.getTraceId().equals(TRACE_ID));
    return formatChildren(ROOT_SPAN_ID, "").toList();
  }

  private static Stream<String> formatChildren(String parentId, String indent) {
    return TELEMETRY.getSpans().stream()
        .filter(span -> span.getParentSpanId().equals(parentId))
        .flatMap(
            span ->
                Stream.concat(
                    Stream.of(indent + formatSpan(span)),
                    formatChildren(span.getSpanId(), indent + " ")));
  }

  private static String formatSpan(SpanData span) {
    return "%s %s %s"
        .formatted(
            span.getKind(),
            span.getName(),
            span.getAttributes().get(AttributeKey.stringKey("pulse.cache.status")));
  }
}
