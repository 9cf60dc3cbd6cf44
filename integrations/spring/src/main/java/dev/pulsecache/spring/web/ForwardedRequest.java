package dev.pulsecache.spring.web;

import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.spring.client.Credentials;
import dev.pulsecache.spring.tracking.CallerClassifier;
import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.TracingIds;
import dev.pulsecache.spring.tracking.TrackingScope;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.springframework.web.servlet.DispatcherServlet;

/**
 * A request of another service. It records what filters and interceptors read of it, since a hit at
 * the caller skips them. Thread-safe.
 */
public final class ForwardedRequest extends HttpServletRequestWrapper {
  private static final StackWalker WALKER =
      StackWalker.getInstance(
          Set.of(StackWalker.Option.DROP_METHOD_INFO, StackWalker.Option.RETAIN_CLASS_REFERENCE));

  private final TrackingScope scope;
  private final Credentials credentials;

  /** The number of reads of each header that is present, by its lower-case name. */
  private final Map<String, Integer> readCounts = new ConcurrentHashMap<>();

  private volatile boolean hasFilterReadParameter;

  ForwardedRequest(HttpServletRequest request, TrackingScope scope, Credentials credentials) {
    super(request);
    this.scope = scope;
    this.credentials = credentials;
  }

  /**
   * Returns whether the caller may cache the response.
   *
   * @param boundHeaderNames the headers that argument resolution has read, once for each entry
   * @param filteredRequest this request as the last filter has wrapped it
   */
  public boolean permitCachingAtCaller(
      List<String> boundHeaderNames, HttpServletRequest filteredRequest) {
    if (hasFilterReadParameter
        || boundHeaderNames.stream()
            .anyMatch(name -> name.equals("*") || TracingIds.isTracingHeader(name))) {
      return false;
    }
    // This comes first, since authentication may be lazy and read further headers.
    boolean hasPrincipal = filteredRequest.getUserPrincipal() != null;
    List<String> checkedNames =
        readCounts.entrySet().stream()
            .filter(
                reads -> reads.getValue() > Collections.frequency(boundHeaderNames, reads.getKey()))
            .map(Map.Entry::getKey)
            .toList();
    return credentials.permitCachingAtCaller(
        filteredRequest,
        super.getHeader(Credentials.SERVICE_HEADER),
        checkedNames,
        hasPrincipal,
        scope);
  }

  private void recordHeaderRead(String name) {
    if (scope.isInMethod && TracingIds.isTracingHeader(name)) {
      scope.markUncacheable(MissCause.TRACING_ID);
    } else if (!scope.isCacheable && super.getHeader(name) != null) {
      readCounts.merge(name.toLowerCase(Locale.ROOT), 1, Integer::sum);
    }
  }

  private void recordParameterRead(String name) {
    if (super.getParameter(name) != null) {
      recordQueryRead(getAttribute(DispatcherServlet.WEB_APPLICATION_CONTEXT_ATTRIBUTE) == null);
    }
  }

  /** The query may hold an access token, unless only Spring's routing and binding read it. */
  private void recordQueryRead(boolean isLookupByFilter) {
    if (!scope.isCacheable
        && !hasFilterReadParameter
        && super.getQueryString() != null
        && (isLookupByFilter || isReadByApplication())) {
      hasFilterReadParameter = true;
    }
  }

  /** Looks at the callers up to the innermost filter chain. */
  private static boolean isReadByApplication() {
    return WALKER.walk(
        frames ->
            frames
                .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                .takeWhile(type -> !FilterChain.class.isAssignableFrom(type))
                .filter(type -> !ServletRequest.class.isAssignableFrom(type))
                .anyMatch(type -> !CallerClassifier.isFrameworkClass(type)));
  }

  @Override
  public Map<String, String[]> getParameterMap() {
    recordQueryRead(/* isLookupByFilter= */ false);
    return super.getParameterMap();
  }

  @Override
  public Enumeration<String> getParameterNames() {
    recordQueryRead(/* isLookupByFilter= */ false);
    return super.getParameterNames();
  }

  @Override
  public @Nullable String getQueryString() {
    recordQueryRead(/* isLookupByFilter= */ false);
    return super.getQueryString();
  }

  @Override
  public @Nullable String getHeader(String name) {
    recordHeaderRead(name);
    return isLinkHeader(name) ? null : super.getHeader(name);
  }

  @Override
  public Enumeration<String> getHeaders(String name) {
    recordHeaderRead(name);
    return isLinkHeader(name) ? Collections.emptyEnumeration() : super.getHeaders(name);
  }

  @Override
  public Enumeration<String> getHeaderNames() {
    List<String> names = Collections.list(super.getHeaderNames());
    names.removeIf(ForwardedRequest::isLinkHeader);
    return Collections.enumeration(names);
  }

  /** The application could echo or relay such a header, and so pass its authority to others. */
  private static boolean isLinkHeader(String name) {
    return name.equalsIgnoreCase(ApplicationBridge.CONTEXT_HEADER)
        || name.equalsIgnoreCase(Credentials.SERVICE_HEADER);
  }

  @Override
  public int getIntHeader(String name) {
    recordHeaderRead(name);
    return super.getIntHeader(name);
  }

  @Override
  public @Nullable String getParameter(String name) {
    recordParameterRead(name);
    return super.getParameter(name);
  }

  @Override
  public String @Nullable [] getParameterValues(String name) {
    recordParameterRead(name);
    return super.getParameterValues(name);
  }

  /** Keeps a request from another host from matching an access rule for loopback clients. */
  @Override
  public String getRemoteAddr() {
    return "0.0.0.0";
  }

  @Override
  public String getRemoteHost() {
    return getRemoteAddr();
  }
}
