package dev.pulsecache.spring.method;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.spring.PulseCacheable;
import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.ThreadState;
import jakarta.servlet.http.HttpServletResponse;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.AopConfigException;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.core.MethodParameter;
import org.springframework.objenesis.SpringObjenesis;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.method.support.HandlerMethodReturnValueHandler;
import org.springframework.web.method.support.HandlerMethodReturnValueHandlerComposite;
import org.springframework.web.method.support.ModelAndViewContainer;
import org.springframework.web.servlet.mvc.method.annotation.RequestMappingHandlerAdapter;

/**
 * Writes a rendered hit, or renders the return value of a miss as a part of its run. It takes no
 * part in any other call, and reads the handlers of {@code adapter} on each use, since applications
 * and libraries replace them at any time.
 */
record ResultHandler(RequestMappingHandlerAdapter adapter)
    implements HandlerMethodReturnValueHandler {
  /** By name, since not every version of Spring has all of them. */
  private static final Pattern STANDARD_HANDLER_CLASS =
      Pattern.compile(
          "org\\.springframework\\.web\\.servlet\\.mvc\\.method\\.annotation\\."
              + "(RequestResponseBodyMethodProcessor|HttpEntityMethodProcessor|ResponseEntityReturnValueHandler)");

  static ResultHandler addTo(RequestMappingHandlerAdapter adapter) {
    var handler = new ResultHandler(adapter);
    List<HandlerMethodReturnValueHandler> handlers = new ArrayList<>(handler.listHandlers());
    handlers.addFirst(handler);
    adapter.setReturnValueHandlers(handlers);
    return handler;
  }

  /**
   * Returns an instance of {@code type} that must not be used, or null if none can be created. Null
   * cannot take its place, since Spring MVC may pass a null result to no handler.
   */
  static @Nullable Object createPlaceholder(Class<?> type) {
    if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    } else if (type.isArray()) {
      return Array.newInstance(type.getComponentType(), 0);
    } else if (type.isInstance("")) {
      return "";
    } else if (type.isEnum()) {
      return Stream.of(type.getEnumConstants()).findFirst().orElse(null);
    } else if (!Modifier.isAbstract(type.getModifiers())) {
      return type == Class.class ? type : new SpringObjenesis().newInstance(type);
    } else if (type.isSealed()) {
      return createPlaceholder(type.getPermittedSubclasses()[0]);
    }
    var factory = new ProxyFactory();
    if (type.isInterface()) {
      factory.addInterface(type);
    } else {
      factory.setTargetClass(type);
      factory.setProxyTargetClass(true);
    }
    factory.addAdvice((MethodInterceptor) _ -> null); // A proxy needs advice or a target.
    try {
      return factory.getProxy();
    } catch (AopConfigException _) {
      return null;
    }
  }

  private List<HandlerMethodReturnValueHandler> listHandlers() {
    return requireNonNull(adapter.getReturnValueHandlers());
  }

  /** Returns whether only this handler and one of Spring's own see a value of {@code type}. */
  boolean canRender(MethodParameter type) {
    List<HandlerMethodReturnValueHandler> handlers = listHandlers();
    int ownIndex = handlers.indexOf(this);
    for (int index = 0; ownIndex >= 0 && index < handlers.size(); index++) {
      if (index != ownIndex && handlers.get(index).supportsReturnType(type)) {
        return index > ownIndex
            && STANDARD_HANDLER_CLASS.matcher(handlers.get(index).getClass().getName()).matches();
      }
    }
    return false;
  }

  @Override
  public boolean supportsReturnType(MethodParameter type) {
    ThreadState thread = ThreadState.find();
    return thread != null
        && (thread.unwrittenHit != null || thread.unrenderedRun != null)
        && type.hasMethodAnnotation(PulseCacheable.class);
  }

  @Override
  public void handleReturnValue(
      @Nullable Object value,
      MethodParameter type,
      ModelAndViewContainer container,
      NativeWebRequest request)
      throws Exception {
    ThreadState thread = requireNonNull(ThreadState.find());
    HttpMessage hit = thread.unwrittenHit;
    if (hit != null) {
      thread.unwrittenHit = null;
      container.setRequestHandled(true);
      RenderedResponse.writeMessage(
          hit, requireNonNull(request.getNativeResponse(HttpServletResponse.class)));
      return;
    }
    MethodRun run = requireNonNull(thread.unrenderedRun);
    thread.unrenderedRun = null;
    var delegate = new HandlerMethodReturnValueHandlerComposite().addHandlers(listHandlers());
    if (!canRender(type)) { // The value's class selects another handler than its declared type.
      run.abort(MissCause.NOT_RENDERED);
      delegate.handleReturnValue(value, type, container, request);
      return;
    }
    run.renderResult(recording -> delegate.handleReturnValue(value, type, container, recording));
  }
}
