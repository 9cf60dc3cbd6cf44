package dev.pulsecache.spring.client;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.api.HttpService;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.tracking.Input;
import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.RecordedInputs;
import dev.pulsecache.spring.tracking.ThreadState;
import dev.pulsecache.spring.tracking.TracingBaggage;
import dev.pulsecache.spring.tracking.TrackingScope;
import dev.pulsecache.spring.web.SpringHeaders;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.http.client.HttpClientSettings;
import org.springframework.boot.http.client.HttpRedirects;
import org.springframework.http.HttpHeaders;
import org.springframework.util.ClassUtils;

/**
 * Sends HTTP requests for services of the cluster over links, for every supported client. The key
 * of a GET is its target and its headers. Thread-safe.
 */
public final class ClusterCalls {
  private static final String BAGGAGE = "baggage";
  private static final Input BAGGAGE_INPUT =
      new Input.RequestProperty(
          ClassUtils.getMethod(HttpServletRequest.class, "getHeader", String.class),
          List.of(BAGGAGE));

  private static final Set<Integer> REDIRECT_STATUS_CODES = Set.of(301, 302, 303, 307, 308);
  private static final int MAX_REDIRECT_COUNT = 20;

  private final boolean followsRedirectsByDefault;
  private final EmbeddedNode node;
  private final Credentials credentials;
  private final Input tracerBaggage;
  private final Map<String, HttpService> servicesByName = new ConcurrentHashMap<>();

  public ClusterCalls(
      EmbeddedNode node,
      Credentials credentials,
      TracingBaggage baggage,
      HttpClientSettings settings) {
    followsRedirectsByDefault = settings.redirects() != HttpRedirects.DONT_FOLLOW;
    this.credentials = credentials;
    this.tracerBaggage = new Input.Baggage(baggage);
    this.node = node;
  }

  public boolean isClusterService(URI uri) {
    return "http".equals(uri.getScheme())
        && uri.getAuthority() != null
        && node.serviceNode.getConfig().services().containsKey(uri.getAuthority());
  }

  /** Like the other overload, with the redirect setting of Spring Boot's HTTP clients. */
  public HttpMessage sendRequest(String method, URI uri, HttpHeaders headers, byte[] body)
      throws IOException {
    return sendRequest(method, uri, headers, body, followsRedirectsByDefault);
  }

  /**
   * Blocks until the response has arrived, and makes the current result depend on it. Only a read
   * follows redirects, and only within its service, for which its credentials are meant.
   */
  public HttpMessage sendRequest(
      String method, URI uri, HttpHeaders headers, byte[] body, boolean followsRedirects)
      throws IOException {
    URI target = uri;
    for (int redirectCount = 0; ; redirectCount++) {
      HttpMessage response = sendOnce(method, target, headers, body);
      target =
          followsRedirects && isRead(method) && redirectCount < MAX_REDIRECT_COUNT
              ? findRedirectTarget(target, response)
              : null;
      if (target == null) {
        return response;
      }
    }
  }

  private static boolean isRead(String method) {
    return method.equals("GET") || method.equals("HEAD");
  }

  private @Nullable URI findRedirectTarget(URI uri, HttpMessage response) {
    if (!REDIRECT_STATUS_CODES.contains(response.getStatusCode())) {
      return null;
    }
    try {
      return response.getHeaderValues(HttpHeaders.LOCATION).stream()
          .map(
              location ->
                  uri.resolve(location.startsWith("?") ? uri.getRawPath() + location : location))
          .filter(
              target ->
                  isClusterService(target) && target.getAuthority().equals(uri.getAuthority()))
          .findFirst()
          .orElse(null);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private HttpMessage sendOnce(String method, URI uri, HttpHeaders originalHeaders, byte[] body)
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
            if (isRead(method)) {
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
