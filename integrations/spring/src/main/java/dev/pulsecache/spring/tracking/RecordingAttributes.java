package dev.pulsecache.spring.tracking;

import dev.pulsecache.spring.web.ForwardedRequest;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.lang.reflect.Proxy;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.web.context.request.ServletRequestAttributes;

/**
 * The content of {@code RequestContextHolder} during a run, through which it reaches request-scoped
 * beans and injected requests. Using the session or the response prevents caching.
 */
public final class RecordingAttributes extends ServletRequestAttributes {
  /** The requests of the servers and of Spring's filters, which applications do not cast. */
  private static final Pattern STANDARD_REQUEST_CLASS =
      Pattern.compile(
          "org\\.(apache\\.catalina|eclipse\\.jetty|springframework\\.(security|session|web\\.(filter|servlet)))\\.");

  private final ServletRequestAttributes original;
  private final ServletRequestAttributes recorded;
  private final boolean exposesOriginalRequest;
  private final TrackingScope scope;

  public RecordingAttributes(
      ServletRequestAttributes original, HttpServletRequest request, TrackingScope scope) {
    this(original, request, scope, !isStandardRequest(original.getRequest()));
  }

  private RecordingAttributes(
      ServletRequestAttributes original,
      HttpServletRequest request,
      TrackingScope scope,
      boolean exposesOriginalRequest) {
    super(
        exposesOriginalRequest ? original.getRequest() : request,
        wrapResponse(original.getResponse(), scope));
    this.exposesOriginalRequest = exposesOriginalRequest;
    this.recorded = new ServletRequestAttributes(request);
    this.original = original;
    this.scope = scope;
  }

  private static boolean isStandardRequest(HttpServletRequest request) {
    return request instanceof ForwardedRequest
        || STANDARD_REQUEST_CLASS.matcher(request.getClass().getName()).lookingAt();
  }

  /** The run gets an application's own wrapper as it is, so its reads cannot be recorded. */
  void recordRequestAccess() {
    if (exposesOriginalRequest) {
      scope.markUncacheable(
          RecordingRequest.createCause("a request of " + getRequest().getClass()));
    }
  }

  private static @Nullable HttpServletResponse wrapResponse(
      @Nullable HttpServletResponse response, TrackingScope scope) {
    return response == null
        ? null
        : (HttpServletResponse)
            Proxy.newProxyInstance(
                HttpServletResponse.class.getClassLoader(),
                new Class<?>[] {HttpServletResponse.class},
                (_, method, arguments) -> {
                  scope.markUncacheable(
                      RecordingRequest.createCause("response." + method.getName()));
                  return AopUtils.invokeJoinpointUsingReflection(response, method, arguments);
                });
  }

  @Override
  public @Nullable Object getAttribute(String name, int attributeScope) {
    if (attributeScope == SCOPE_REQUEST) {
      return recorded.getAttribute(name, attributeScope);
    }
    scope.markUncacheable(RecordingRequest.createCause("the session"));
    return original.getAttribute(name, attributeScope);
  }

  @Override
  public void registerDestructionCallback(String name, Runnable callback, int attributeScope) {
    original.registerDestructionCallback(name, callback, attributeScope);
  }

  @Override
  public void setAttribute(String name, Object value, int attributeScope) {
    recorded.setAttribute(name, value, attributeScope);
  }

  @Override
  public void removeAttribute(String name, int attributeScope) {
    recorded.removeAttribute(name, attributeScope);
  }

  @Override
  public String[] getAttributeNames(int attributeScope) {
    return recorded.getAttributeNames(attributeScope);
  }

  @Override
  public @Nullable Object resolveReference(String key) {
    return key.equals(REFERENCE_REQUEST) ? getRequest() : recorded.resolveReference(key);
  }

  @Override
  public String getSessionId() {
    return recorded.getSessionId();
  }

  @Override
  public Object getSessionMutex() {
    return recorded.getSessionMutex();
  }
}
