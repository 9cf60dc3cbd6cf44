package dev.pulsecache.spring.web;

import java.util.List;
import java.util.Set;
import org.springframework.util.ClassUtils;
import org.springframework.web.method.support.InvocableHandlerMethod;

/** Finds out from the stack whether anything but Spring MVC will see a method's return value. */
public final class HandlerFrames {
  private static final StackWalker WALKER =
      StackWalker.getInstance(
          Set.of(StackWalker.Option.DROP_METHOD_INFO, StackWalker.Option.RETAIN_CLASS_REFERENCE),
          14);

  /** Proxy machinery, and advice that runs none of the application's code after the method. */
  private static final List<String> TRANSPARENT_PREFIXES =
      List.of(
          "io.micrometer.core.aop.",
          "io.micrometer.observation.",
          "io.micrometer.tracing.annotation.",
          "kotlin.reflect.",
          "org.springframework.aop.aspectj.AbstractAspectJAdvice",
          "org.springframework.aop.aspectj.AspectJAfterThrowingAdvice",
          "org.springframework.aop.aspectj.AspectJAroundAdvice",
          "org.springframework.aop.aspectj.MethodInvocationProceedingJoinPoint",
          "org.springframework.aop.framework.",
          "org.springframework.aop.interceptor.Expose",
          "org.springframework.aop.support.",
          "org.springframework.security.authorization.method.AuthorizationManagerBeforeMethodInterceptor",
          "org.springframework.security.authorization.method.PreFilterAuthorizationMethodInterceptor",
          "org.springframework.security.config.annotation.method.configuration.DeferringMethodInterceptor",
          "org.springframework.validation.beanvalidation.MethodValidationInterceptor");

  private static final ClassValue<Boolean> IS_TRANSPARENT =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return isTransparent(type.getName());
        }
      };

  private HandlerFrames() {}

  /** Returns whether only transparent frames separate the starter's advice from Spring MVC. */
  public static boolean isCalledBySpringMvc() {
    return isCalledBy(InvocableHandlerMethod.class.getName());
  }

  public static boolean isCalledByGraphQl() {
    return isCalledBy("org.springframework.graphql.data.method.InvocableHandlerMethodSupport");
  }

  private static boolean isCalledBy(String className) {
    return WALKER.walk(
        frames ->
            frames
                .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                .dropWhile(type -> !IS_TRANSPARENT.get(type))
                .dropWhile(IS_TRANSPARENT::get)
                .findFirst()
                .filter(type -> type.getNestHost().getName().equals(className))
                .isPresent());
  }

  private static boolean isTransparent(String className) {
    return className.contains(ClassUtils.CGLIB_CLASS_SEPARATOR + "SpringCGLIB")
        || (TRANSPARENT_PREFIXES.stream().anyMatch(className::startsWith)
            && !className.endsWith(".AfterReturningAdviceInterceptor"));
  }
}
