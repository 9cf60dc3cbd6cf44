package dev.pulsecache.spring.client;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.determinism.ApplicationCode;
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
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.boot.http.client.HttpClientSettings;
import org.springframework.boot.http.client.HttpRedirects;
import org.springframework.http.HttpHeaders;
import org.springframework.util.ClassUtils;

/**
 * Sends HTTP requests for services of the cluster over links, for every supported client. The key
 * of a GET is its target and its headers. Thread-safe.
 */
public final class ClusterCalls {
  private static final Logger logger = LoggerFactory.getLogger(ClusterCalls.class);
  private static final String BAGGAGE = "baggage";
  private static final Input BAGGAGE_INPUT =
      new Input.RequestProperty(
          ClassUtils.getMethod(HttpServletRequest.class, "getHeader", String.class),
          List.of(BAGGAGE));

  private static final Set<Integer> REDIRECT_STATUS_CODES = Set.of(301, 302, 303, 307, 308);
  private static final int MAX_REDIRECT_COUNT = 20;

  /** Every HTTP client sends one. A constant lets all callers share the callee's results. */
  private static final String USER_AGENT = "pulse-cache";

  private static final MissCause COOKIES =
      MissCause.create("shared_state", "its HTTP client keeps cookies of a service that it called");

  private final CallSettings defaultSettings;
  private final Set<String> servicesReadWithoutCookies = ConcurrentHashMap.newKeySet();
  private final Set<String> loggedTransports = ConcurrentHashMap.newKeySet();
  private final EmbeddedNode node;
  private final Credentials credentials;
  private final Input tracerBaggage;
  private final Map<String, HttpService> servicesByName = new ConcurrentHashMap<>();

  public ClusterCalls(
      EmbeddedNode node,
      Credentials credentials,
      TracingBaggage baggage,
      HttpClientSettings settings) {
    defaultSettings =
        new CallSettings(
            settings.redirects() != HttpRedirects.DONT_FOLLOW,
            settings.readTimeout(),
            /* decompressesBody= */ true,
            /* cookies= */ null);
    this.credentials = credentials;
    this.tracerBaggage = new Input.Baggage(baggage);
    this.node = node;
  }

  public boolean isClusterService(URI uri) {
    return "http".equals(uri.getScheme())
        && uri.getAuthority() != null
        && node.serviceNode.getConfig().services().containsKey(uri.getAuthority());
  }

  /** Returns the settings of Spring Boot's HTTP clients. */
  CallSettings getDefaultSettings() {
    return defaultSettings;
  }

  /**
   * Returns whether {@code pulse.trusted-calls} states that {@code transport} changes no request.
   */
  public boolean isDeclaredTransport(Object transport) {
    return node.codePolicy.trustsMember(
        ApplicationCode.getSourceClassName(transport.getClass()) + ".*");
  }

  /** Logs, once for each class, that {@code transport} keeps a call to {@code uri} from a link. */
  public void reportPlainCall(URI uri, Object transport) {
    if (loggedTransports.add(transport.getClass().getName())) {
      logger.warn(
          "A call to the service {} is plain HTTP, which is not tracked and needs that host name to"
              + " resolve, because its client may add headers, which a link would skip. Add them in"
              + " an interceptor instead, and give a Feign.builder() the starter's capability before"
              + " any other. If the client adds none, add \"{}.*\" to pulse.trusted-calls.",
          uri.getAuthority(),
          ApplicationCode.getSourceClassName(transport.getClass()));
    }
  }

  /**
   * Blocks until the response has arrived, and makes the current result depend on it. Only a read
   * follows redirects, and only within its service, for which its credentials are meant.
   */
  public HttpMessage sendRequest(
      String method, URI uri, HttpHeaders headers, byte[] body, CallSettings settings)
      throws IOException {
    TrackingScope.attributeOperation().recordLinkRequest();
    URI target = uri;
    for (int redirectCount = 0; ; redirectCount++) {
      HttpMessage response = sendWithCookies(method, target, headers, body, settings);
      target =
          settings.followsRedirects() && isRead(method) && redirectCount < MAX_REDIRECT_COUNT
              ? findRedirectTarget(target, response)
              : null;
      if (target == null) {
        return settings.decompressesBody() ? ContentCodings.decompressResponse(response) : response;
      }
    }
  }

  /** The jar is state that is in no key, so only a call that it does not affect is cacheable. */
  private HttpMessage sendWithCookies(
      String method, URI uri, HttpHeaders originalHeaders, byte[] body, CallSettings settings)
      throws IOException {
    CookieJar jar = settings.cookies();
    if (jar == null) {
      return sendOnce(method, uri, originalHeaders, body, settings.readTimeout());
    }
    HttpHeaders headers = useJar(() -> jar.addCookies(uri, originalHeaders));
    HttpMessage response = sendOnce(method, uri, headers, body, settings.readTimeout());
    String service = uri.getAuthority();
    List<String> newCookies = response.getHeaderValues(HttpHeaders.SET_COOKIE);
    boolean isAffected =
        useJar(
            () -> {
              if (!newCookies.isEmpty()) {
                jar.storeCookies(uri, newCookies);
                dropReadsWithoutCookies(service);
              } else if (haveSameCookies(headers, originalHeaders)) {
                // A cookie that is stored after the next line therefore drops this read.
                servicesReadWithoutCookies.add(service);
                return !haveSameCookies(jar.addCookies(uri, originalHeaders), originalHeaders);
              }
              return true;
            });
    if (isAffected) {
      TrackingScope.attributeOperation().markUncacheable(COOKIES);
    }
    return response;
  }

  private static boolean haveSameCookies(HttpHeaders first, HttpHeaders second) {
    return first.getOrEmpty(HttpHeaders.COOKIE).equals(second.getOrEmpty(HttpHeaders.COOKIE));
  }

  /** Synchronized, so that a second call with a cookie waits for the first one's revocations. */
  private synchronized void dropReadsWithoutCookies(String service) {
    if (servicesReadWithoutCookies.remove(service)) {
      String endpoint = HttpService.of(service).readEndpoint().getName();
      try {
        node.serviceNode
            .clearCache(key -> key.getEndpoint().equals(endpoint))
            .thenCompose(_ -> node.serviceNode.awaitRevocations())
            .orTimeout(node.getTimeoutNs(), TimeUnit.NANOSECONDS)
            .join();
      } catch (RuntimeException e) {
        servicesReadWithoutCookies.add(service);
        throw e;
      }
    }
  }

  private static <T> T useJar(Callable<T> task) throws IOException {
    try {
      return callUnobserved(task);
    } catch (Exception e) {
      throw new IOException("cannot read or store the client's cookies", e);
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

  private HttpMessage sendOnce(
      String method,
      URI uri,
      HttpHeaders originalHeaders,
      byte[] body,
      @Nullable Duration readTimeout)
      throws IOException {
    TrackingScope scope = TrackingScope.attributeOperation();
    HttpService service = servicesByName.computeIfAbsent(uri.getAuthority(), HttpService::of);
    HttpHeaders headers = HttpHeaders.copyOf(originalHeaders);
    String traceContext = ApplicationBridge.encodeTraceContext(SpringHeaders.listEntries(headers));
    headers.set(HttpHeaders.HOST, uri.getAuthority());
    if (!headers.containsHeader(HttpHeaders.USER_AGENT)) {
      headers.set(HttpHeaders.USER_AGENT, USER_AGENT);
    }
    credentials.markServiceHeaders(headers, scope);
    recordBaggage(headers.getFirst(BAGGAGE), scope);
    HttpMessage request =
        ApplicationBridge.createRequest(
            method,
            getTarget(URI.create(uri.toASCIIString())),
            SpringHeaders.listEntries(headers),
            body);
    if (!isRead(method)) {
      scope.markUncacheable(MissCause.WRITE);
    }
    Supplier<HttpMessage> call =
        () ->
            isRead(method)
                ? sendRead(service, request, scope, traceContext)
                : node.serviceNode
                    .createClientContext(traceContext)
                    .call(service.writeEndpoint(), request);
    try {
      return readTimeout == null || readTimeout.toNanos() >= node.getTimeoutNs()
          ? ThreadState.callTracked(call::get)
          : callWithTimeout(call, readTimeout, scope);
    } catch (ServiceException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Ends only the wait at {@code timeout}. As over plain HTTP, the callee's work continues. */
  private static HttpMessage callWithTimeout(
      Supplier<HttpMessage> call, Duration timeout, TrackingScope scope) throws IOException {
    try {
      return callUnobserved(
          () -> {
            var task = new FutureTask<>(() -> callUnobserved(call::get));
            Thread.ofVirtual().inheritInheritableThreadLocals(false).start(task);
            return task.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
          });
    } catch (Exception e) {
      scope.markUncacheable(MissCause.EXCEPTION);
      if (e instanceof ExecutionException && e.getCause() instanceof RuntimeException failure) {
        throw failure;
      } else if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw e instanceof TimeoutException
          ? new SocketTimeoutException(
              "no response within the read timeout of " + timeout.toMillis() + " ms")
          : new IOException(e);
    }
  }

  /** The thread and the wait of {@code task} belong to a call, which is tracked as a whole. */
  private static <T> T callUnobserved(Callable<T> task) throws Exception {
    return ThreadState.callWithState(thread -> thread.callUnobserved(task::call));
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
