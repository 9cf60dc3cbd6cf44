package dev.pulsecache.spring;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.core.MethodParameter;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.method.support.HandlerMethodReturnValueHandler;
import org.springframework.web.method.support.HandlerMethodReturnValueHandlerComposite;
import org.springframework.web.method.support.ModelAndViewContainer;
import org.springframework.web.servlet.mvc.method.annotation.RequestMappingHandlerAdapter;

/** Renders the return value of a cacheable method with Spring's handlers, as a part of its run. */
record ResultHandler(HandlerMethodReturnValueHandler delegate)
    implements HandlerMethodReturnValueHandler {
  static void addTo(RequestMappingHandlerAdapter adapter) {
    List<HandlerMethodReturnValueHandler> handlers =
        new ArrayList<>(requireNonNull(adapter.getReturnValueHandlers()));
    handlers.addFirst(
        new ResultHandler(new HandlerMethodReturnValueHandlerComposite().addHandlers(handlers)));
    adapter.setReturnValueHandlers(handlers);
  }

  @Override
  public boolean supportsReturnType(MethodParameter type) {
    return type.hasMethodAnnotation(PulseCacheable.class);
  }

  @Override
  public void handleReturnValue(
      @Nullable Object value,
      MethodParameter type,
      ModelAndViewContainer container,
      NativeWebRequest request)
      throws Exception {
    ThreadState thread = ThreadState.find();
    if (thread != null && thread.hasWrittenHit) {
      thread.hasWrittenHit = false;
      container.setRequestHandled(true);
    } else if (thread != null && thread.unrenderedRun != null) {
      MethodRun run = thread.unrenderedRun;
      thread.unrenderedRun = null;
      run.renderResult(
          recording -> {
            delegate.handleReturnValue(value, type, container, recording);
            if (!container.isRequestHandled()) {
              run.scope.markUncacheable(MissCause.NOT_RENDERED); // A view renders it later.
            }
          });
    } else {
      delegate.handleReturnValue(value, type, container, request);
    }
  }
}
