package dev.pulsecache.spring;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides by the class that first reads a thread-local whether it is an input. Thread-safe. */
final class ThreadLocalClassifier {
  /** Their thread-locals hold pools, buffers, traces, or state that the starter checks itself. */
  private static final List<String> INFRASTRUCTURE_PREFIXES =
      List.of(
          "java.",
          "jdk.",
          "sun.",
          "brave.",
          "ch.qos.logback.",
          "com.fasterxml.",
          "com.zaxxer.hikari.",
          "io.micrometer.core.",
          "io.micrometer.observation.",
          "io.micrometer.tracing.",
          "io.opentelemetry.",
          "org.apache.catalina.",
          "org.apache.coyote.",
          "org.apache.logging.",
          "org.apache.tomcat.",
          "org.eclipse.jetty.",
          "org.postgresql.",
          "org.slf4j.",
          "org.springframework.aop.framework.",
          "org.springframework.aop.interceptor.",
          "org.springframework.beans.",
          "org.springframework.transaction.",
          "org.springframework.web.context.request.RequestContextHolder",
          "tools.jackson.");

  /** Expression languages and Groovy call through these. */
  private static final List<String> REFLECTION_PREFIXES =
      List.of("java.lang.invoke.", "java.lang.reflect.", "jdk.internal.reflect.");

  /** Hidden frames attribute a reference such as {@code variable::get} to its author. */
  private static final StackWalker WALKER =
      StackWalker.getInstance(
          Set.of(
              StackWalker.Option.RETAIN_CLASS_REFERENCE,
              StackWalker.Option.SHOW_HIDDEN_FRAMES,
              StackWalker.Option.DROP_METHOD_INFO));

  private static final String INFRASTRUCTURE = "";
  private static final Cache<ThreadLocal<?>, String> accessorNames =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private ThreadLocalClassifier() {}

  /** Returns null if {@code variable} is no input. Must be called inside one of its methods. */
  static @Nullable Input findInput(ThreadLocal<?> variable) {
    String accessorName = accessorNames.getIfPresent(variable);
    if (accessorName == null) {
      String name = findAccessorName();
      accessorName =
          INFRASTRUCTURE_PREFIXES.stream().anyMatch(name::startsWith) ? INFRASTRUCTURE : name;
      accessorNames.put(variable, accessorName);
    }
    return createInput(variable, accessorName);
  }

  /** Like {@link #findInput}, for a variable that a new thread inherits. */
  static @Nullable Input findInheritedInput(ThreadLocal<?> variable) {
    return createInput(
        variable, requireNonNullElse(accessorNames.getIfPresent(variable), "a child thread"));
  }

  private static @Nullable Input createInput(ThreadLocal<?> variable, String accessorName) {
    if (accessorName.equals(INFRASTRUCTURE)) {
      return null;
    } else if (accessorName.startsWith("org.springframework.security.core.context.")) {
      return new Input.User(variable);
    } else if (accessorName.equals("org.springframework.context.i18n.LocaleContextHolder")) {
      return new Input.LocaleContext();
    }
    return new Input.Variable(variable, accessorName);
  }

  private static String findAccessorName() {
    return WALKER.walk(
        frames ->
            frames
                .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                .dropWhile(type -> type != ThreadLocal.class)
                .dropWhile(ThreadLocal.class::isAssignableFrom)
                .map(Class::getName)
                .dropWhile(name -> REFLECTION_PREFIXES.stream().anyMatch(name::startsWith))
                .findFirst()
                .orElse("an unknown class"));
  }
}
