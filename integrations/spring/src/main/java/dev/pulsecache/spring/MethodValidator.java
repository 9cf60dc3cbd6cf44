package dev.pulsecache.spring;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.springframework.beans.BeanUtils;
import org.springframework.core.ResolvableType;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.core.io.InputStreamSource;
import org.springframework.http.HttpEntity;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.util.ClassUtils;
import org.springframework.web.context.request.async.DeferredResult;
import org.springframework.web.context.request.async.WebAsyncTask;
import org.springframework.web.servlet.ModelAndView;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyEmitter;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

/** Rejects, at start-up, a {@link PulseCacheable} method that cannot be cached safely. */
final class MethodValidator {
  private static final Set<Class<?>> CONTAINER_TYPES =
      Set.of(List.class, Set.class, Map.class, Optional.class);
  private static final List<Class<?>> UNSUPPORTED_RESULT_TYPES =
      List.of(
          void.class,
          Future.class,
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

  static void checkMethod(Class<?> beanType, Method method) {
    if ((method.getModifiers() & (Modifier.FINAL | Modifier.STATIC | Modifier.PRIVATE)) != 0) {
      throw createException(method, "a proxy cannot intercept a final, static or private method");
    }
    if (AnnotatedElementUtils.hasAnnotation(method, Transactional.class)
        || AnnotatedElementUtils.hasAnnotation(beanType, Transactional.class)) {
      throw createException(
          method, "its body runs on another thread; move @Transactional to a bean that it calls");
    }
    for (Parameter parameter : method.getParameters()) {
      if (!isValueType(ResolvableType.forType(parameter.getParameterizedType()), new HashSet<>())) {
        throw createException(
            method,
            "parameter '%s' cannot be part of a cache key; use simple values, or records and collections of them"
                .formatted(parameter));
      }
    }
    Class<?> bodyType = ResultCodec.getBodyType(method).toClass();
    if (UNSUPPORTED_RESULT_TYPES.stream().anyMatch(type -> type.isAssignableFrom(bodyType))) {
      throw createException(method, "a result of type " + bodyType.getName() + " cannot be cached");
    }
  }

  private static boolean isValueType(ResolvableType type, Set<Class<?>> visitedRecords) {
    Class<?> rawType = type.toClass();
    if (rawType.isRecord()) {
      return !visitedRecords.add(rawType)
          || Stream.of(rawType.getRecordComponents())
              .allMatch(
                  component ->
                      isValueType(
                          ResolvableType.forType(component.getGenericType()), visitedRecords));
    }
    return CONTAINER_TYPES.contains(rawType)
        ? Stream.of(type.getGenerics()).allMatch(element -> isValueType(element, visitedRecords))
        : BeanUtils.isSimpleProperty(rawType);
  }

  private static IllegalStateException createException(Method method, String problem) {
    return new IllegalStateException(
        "@PulseCacheable " + ClassUtils.getQualifiedMethodName(method) + ": " + problem);
  }
}
