package dev.pulsecache.spring;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.web.context.request.ServletRequestAttributes;

/**
 * The content of {@code RequestContextHolder} during a run, through which it reaches request-scoped
 * beans and injected requests. Using the session or the response prevents caching.
 */
final class RecordingAttributes extends ServletRequestAttributes {
  private final ServletRequestAttributes original;
  private final TrackingScope scope;

  RecordingAttributes(
      ServletRequestAttributes original, HttpServletRequest request, TrackingScope scope) {
    super(request, wrapResponse(original.getResponse(), scope));
    this.original = original;
    this.scope = scope;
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
      return super.getAttribute(name, attributeScope);
    }
    scope.markUncacheable(RecordingRequest.createCause("the session"));
    return original.getAttribute(name, attributeScope);
  }

  @Override
  public void registerDestructionCallback(String name, Runnable callback, int attributeScope) {
    original.registerDestructionCallback(name, callback, attributeScope);
  }
}
