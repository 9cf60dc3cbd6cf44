package dev.pulsecache.spring;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.api.HttpService;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;
import org.springframework.util.ClassUtils;

/**
 * Sends HTTP requests for services of the cluster over links, for every supported client. The key
 * of a GET is its target and its headers. Thread-safe.
 */
final class ClusterCalls {
  private static final String BAGGAGE = "baggage";
  private static final Input BAGGAGE_INPUT =
      new Input.RequestProperty(
          ClassUtils.getMethod(HttpServletRequest.class, "getHeader", String.class),
          List.of(BAGGAGE));

  private final EmbeddedNode node;
  private final Credentials credentials;
  private final Input tracerBaggage;
  private final Map<String, HttpService> servicesByName = new ConcurrentHashMap<>();

  ClusterCalls(EmbeddedNode node, Credentials credentials, TracingBaggage baggage) {
    this.credentials = credentials;
    this.tracerBaggage = new Input.Baggage(baggage);
    this.node = node;
  }

  boolean isClusterService(URI uri) {
    return "http".equals(uri.getScheme())
        && uri.getAuthority() != null
        && node.serviceNode.getConfig().services().containsKey(uri.getAuthority());
  }

  /** Blocks until the response has arrived, and makes the current result depend on it. */
  HttpMessage sendRequest(String method, URI uri, HttpHeaders originalHeaders, byte[] body)
      throws IOException {
    TrackingScope scope = TrackingScope.attributeOperation();
    HttpService service = servicesByName.computeIfAbsent(uri.getAuthority(), HttpService::of);
    HttpHeaders headers = HttpHeaders.copyOf(originalHeaders);
    String traceContext = ApplicationBridge.encodeTraceContext(SpringHeaders.listEntries(headers));
    headers.set(HttpHeaders.HOST, uri.getAuthority());
    credentials.markServiceHeaders(headers, scope);
    recordBaggage(headers.getFirst(BAGGAGE), scope);
    HttpMessage request =
        ApplicationBridge.createRequest(
            method, getTarget(uri), SpringHeaders.listEntries(headers), body);
    try {
      return ThreadState.callTracked(
          () -> {
            if (method.equals("GET") || method.equals("HEAD")) {
              return sendRead(service, request, scope, traceContext);
            }
            scope.markUncacheable(MissCause.WRITE);
            WriteContext context = node.serviceNode.createClientContext(traceContext);
            return context.call(service.writeEndpoint(), request);
          });
    } catch (ServiceException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Tracers add baggage from their own context, and the callee may read it. */
  private void recordBaggage(@Nullable String baggage, TrackingScope scope) {
    RecordedInputs inputs = scope.inputs;
    if (inputs != null) {
      inputs.recordInput(BAGGAGE_INPUT);
      if (TracingBaggage.HAS_TRACER) {
        inputs.deferInput(tracerBaggage);
      }
      if (baggage != null && !baggage.equals(BAGGAGE_INPUT.readValue(inputs.source))) {
        scope.markUncacheable(MissCause.BAGGAGE);
      }
    }
  }

  private HttpMessage sendRead(
      HttpService service,
      HttpMessage request,
      TrackingScope scope,
      @Nullable String traceContext) {
    IntegrationContext context = scope.findCallContext();

    if (context != null) {
      try {
        return context.callTraced(service.readEndpoint(), request, traceContext);

      } catch (IllegalStateException e) {
        if (scope.findCallContext() != null) {
          throw e; // Otherwise this is a task that has just outlived its run.
        }
      }
    }
    return node.serviceNode.createClientContext(traceContext).call(service.readEndpoint(), request);
  }

  private static String getTarget(URI uri) {
    String path = uri.getRawPath().isEmpty() ? "/" : uri.getRawPath();
    return uri.getRawQuery() == null ? path : path + "?" + uri.getRawQuery();
  }
}
