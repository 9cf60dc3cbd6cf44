package dev.pulsecache.spring.tracking;

import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.util.ClassUtils;

/** The request as a run sees it: each property that the run reads becomes an {@link Input}. */
public final class RecordingRequest extends HttpServletRequestWrapper {
  private static final Method GET_ATTRIBUTE =
      ClassUtils.getMethod(ServletRequest.class, "getAttribute", String.class);

  /** Their results are the same for every request. */
  private static final Set<String> CONSTANT_GETTERS = Set.of("getServletContext", "toString");

  /** Calling them again for a key would have an effect. */
  private static final Set<String> STATEFUL_GETTERS =
      Set.of("getSession", "getInputStream", "getReader", "getPart", "getParts");

  private final HttpServletRequest request;
  private final TrackingScope scope;

  public RecordingRequest(HttpServletRequest request, RecordedInputs inputs, TrackingScope scope) {
    super(
        (HttpServletRequest)
            Proxy.newProxyInstance(
                HttpServletRequest.class.getClassLoader(),
                new Class<?>[] {HttpServletRequest.class},
                (_, method, arguments) -> {
                  if (scope.findContext() != null) {
                    recordCall(inputs, scope, method, arguments);
                  }
                  // The result is keyed, so what the container reads to produce it is no input.
                  return ThreadState.callWithState(
                      state ->
                          state.callUnobserved(
                              () ->
                                  AopUtils.invokeJoinpointUsingReflection(
                                      request, method, arguments)));
                }));
    this.request = request;
    this.scope = scope;
  }

  private static void recordCall(
      RecordedInputs inputs, TrackingScope scope, Method method, Object @Nullable [] arguments) {
    String name = method.getName();
    List<@Nullable Object> argumentList = arguments == null ? List.of() : Arrays.asList(arguments);
    if (name.equals("setAttribute") || name.equals("removeAttribute")) {
      inputs.recordInput(new Input.RequestProperty(GET_ATTRIBUTE, argumentList.subList(0, 1)));
    } else if (STATEFUL_GETTERS.contains(name)) {
      scope.markUncacheable(createCause("request." + name));
    } else if (!CONSTANT_GETTERS.contains(name)) {
      if (name.startsWith("get") || name.startsWith("is")) {
        inputs.recordInput(new Input.RequestProperty(method, argumentList));
      } else {
        scope.markUncacheable(createCause("request." + name));
      }
    }
  }

  static MissCause createCause(String operation) {
    return MissCause.create("request_state", "it used " + operation);
  }

  /** Code that unwraps the request finds the usual wrappers, but its reads are not recorded. */
  @Override
  public ServletRequest getRequest() {
    scope.markUncacheable(createCause("the unwrapped request"));
    return request;
  }
}
