package dev.pulsecache.spring.method;

import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.Closeable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.core.ReactiveAdapterRegistry;
import org.springframework.core.io.InputStreamSource;
import org.springframework.http.HttpEntity;
import org.springframework.http.ResponseEntity;
import org.springframework.ui.Model;
import org.springframework.ui.ModelMap;
import org.springframework.util.ClassUtils;
import org.springframework.web.context.request.WebRequest;
import org.springframework.web.context.request.async.DeferredResult;
import org.springframework.web.context.request.async.WebAsyncTask;
import org.springframework.web.servlet.ModelAndView;
import org.springframework.web.servlet.View;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyEmitter;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

/** Rejects, at start-up, a {@code PulseCacheable} method that cannot be cached safely. */
public final class MethodValidator {
  private static final List<Class<?>> UNSUPPORTED_PARAMETER_TYPES =
      List.of(
          ServletRequest.class,
          ServletResponse.class,
          HttpSession.class,
          WebRequest.class,
          Model.class,
          ModelMap.class,
          Closeable.class);
  private static final List<Class<?>> UNSUPPORTED_RESULT_TYPES =
      List.of(
          void.class,
          Future.class,
          Stream.class,
          CompletionStage.class,
          Callable.class,
          DeferredResult.class,
          WebAsyncTask.class,
          ResponseBodyEmitter.class,
          StreamingResponseBody.class,
          InputStreamSource.class,
          ModelAndView.class,
          HttpEntity.class);

  private MethodValidator() {}

  public static void checkMethod(Method method) {
    if ((method.getModifiers() & (Modifier.FINAL | Modifier.STATIC | Modifier.PRIVATE)) != 0) {
      throw createException(method, "a proxy cannot intercept a final, static or private method");
    }
    for (Parameter parameter : method.getParameters()) {
      if (UNSUPPORTED_PARAMETER_TYPES.stream()
          .anyMatch(type -> type.isAssignableFrom(parameter.getType()))) {
        throw createException(
            method,
            "parameter '%s' cannot be part of a cache key; bind the values that the method needs"
                .formatted(parameter));
      }
    }
    Class<?> bodyType = ResultCodec.getBodyType(method).toClass();
    if (isUnsupportedResultType(bodyType)) {
      throw createException(method, "a result of type " + bodyType.getName() + " cannot be cached");
    }
  }

  /** Returns whether a converter renders {@code result} at once. Its declared type may not say. */
  static boolean isRenderedAtOnce(@Nullable Object result) {
    Object body = result instanceof ResponseEntity<?> entity ? entity.getBody() : result;
    return body == null
        || !(isUnsupportedResultType(body.getClass())
            || body instanceof View
            || body instanceof Model
            || ReactiveAdapterRegistry.getSharedInstance().getAdapter(body.getClass()) != null);
  }

  private static boolean isUnsupportedResultType(Class<?> bodyType) {
    return UNSUPPORTED_RESULT_TYPES.stream().anyMatch(type -> type.isAssignableFrom(bodyType));
  }

  private static IllegalStateException createException(Method method, String problem) {
    return new IllegalStateException(
        "@PulseCacheable " + ClassUtils.getQualifiedMethodName(method) + ": " + problem);
  }
}
