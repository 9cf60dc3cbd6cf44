package dev.pulsecache.spring.tracking;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.spring.PulseCache;
import dev.pulsecache.spring.instrumentation.Hook;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationConvention;
import io.micrometer.observation.ObservationFilter;
import io.micrometer.observation.ObservationPredicate;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.SpringProxy;
import org.springframework.aop.support.AopUtils;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;

/**
 * Decides from the stack whether the application or its infrastructure caused an event. Every
 * method must be called inside that event's {@link Hook}. Thread-safe.
 */
public final class CallerClassifier {
  /** Their thread-locals hold pools, buffers, traces, or state that the starter checks itself. */
  private static final List<String> INFRASTRUCTURE_PREFIXES =
      List.of(
          "java.",
          "jdk.",
          "sun.",
          "brave.",
          "ch.qos.logback.",
          "com.fasterxml.",
          "com.github.benmanes.caffeine.",
          "com.zaxxer.hikari.",
          "dev.pulsecache.determinism.",
          "io.micrometer.core.",
          "io.micrometer.observation.",
          "io.micrometer.tracing.",
          "io.opentelemetry.",
          "io.prometheus.",
          "net.logstash.logback.",
          "org.apache.catalina.",
          "org.apache.commons.lang3.builder.",
          "org.apache.coyote.",
          "org.apache.logging.",
          "org.apache.tomcat.",
          "org.eclipse.jetty.",
          "org.hibernate.internal.util.collections.",
          "org.postgresql.",
          "org.slf4j.",
          "org.springframework.aop.framework.",
          "org.springframework.aop.interceptor.",
          "org.springframework.beans.",
          "org.springframework.boot.json.",
          "org.springframework.boot.logging.",
          "org.springframework.boot.micrometer.",
          "org.springframework.transaction.",
          "org.springframework.util.ConcurrentLruCache",
          "org.springframework.web.context.request.RequestContextHolder",
          "tools.jackson.",
          "zipkin2.");

  /**
   * Like the infrastructure, these pass each task on by itself, and never queue it behind another.
   */
  private static final List<String> TASK_FORWARDER_PREFIXES =
      List.of(
          "feign.",
          "io.github.resilience4j.",
          "io.micrometer.context.",
          "jakarta.",
          "org.springframework.",
          "reactor.core.publisher.",
          "reactor.core.scheduler.BoundedElasticScheduler",
          "reactor.core.scheduler.ExecutorServiceWorker",
          "reactor.core.scheduler.ParallelScheduler",
          "reactor.core.scheduler.Schedulers",
          "reactor.core.scheduler.SingleScheduler");

  /**
   * Besides the infrastructure, these wait only for their own tasks and read only their own
   * parameters.
   */
  private static final Pattern FRAMEWORK_CLASS =
      Pattern.compile(
          "(com\\.sun|dev\\.pulsecache|feign|io\\.github\\.resilience4j|io\\.micrometer"
              + "|io\\.netty|jakarta|javax|net\\.bytebuddy|org\\.apache\\.juli|org\\.aspectj|org\\.hibernate"
              + "|org\\.HdrHistogram|org\\.jboss\\.logging|org\\.jdbi|org\\.jooq|reactor"
              + "|org\\.springframework(?!\\.expression))\\.");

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

  /** The driver loads a result's column types on demand, under the query's grant of the schema. */
  private static final Set<String> CATALOG_READERS =
      Set.of("org.postgresql.jdbc.PgResultSetMetaData", "org.postgresql.jdbc.TypeInfoCache");

  private static final ClassValue<Boolean> FORWARDS_TASKS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return isInfrastructure(type.getName())
              || TASK_FORWARDER_PREFIXES.stream().anyMatch(type.getName()::startsWith)
              || ThreadPoolExecutor.class.isAssignableFrom(type)
              || ThreadPoolTaskExecutor.class.isAssignableFrom(type);
        }
      };

  private static final String STARTER_PREFIX = PulseCache.class.getPackageName() + ".";
  private static final Class<?> INFRASTRUCTURE = Object.class;

  /** The class that first used each thread-local or context key. */
  private static final Cache<Object, Class<?>> owners =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** A direct-mapped cache of thread-locals that are no input. A race only loses an entry. */
  private static final @Nullable Object[] ignoredVariables = new Object[1024];

  private CallerClassifier() {}

  /** Returns true only if {@link #findInput} has returned null for {@code variable}. */
  @SuppressWarnings("ReferenceEquality") // Thread-locals are compared by identity.
  static boolean isIgnoredVariable(@Nullable Object variable) {
    return ignoredVariables[getSlotIndex(variable)] == variable;
  }

  private static int getSlotIndex(@Nullable Object variable) {
    return System.identityHashCode(variable) & (ignoredVariables.length - 1);
  }

  /** Returns null if {@code variable} is no input. */
  static @Nullable Input findInput(ThreadLocal<?> variable) {
    Class<?> owner = findOwner(variable);
    String ownerName = owner.getName();
    if (owner == INFRASTRUCTURE) {
      if (!(variable instanceof InheritableThreadLocal)) { // ThreadState.isInherited needs those.
        ignoredVariables[getSlotIndex(variable)] = variable;
      }
      return null;
    } else if (ownerName.startsWith("org.springframework.security.core.context.")) {
      return new Input.User(variable);
    } else if (ownerName.equals("org.springframework.context.i18n.LocaleContextHolder")) {
      return new Input.LocaleContext();
    }
    return new Input.Variable(variable, ownerName);
  }

  static boolean isApplicationKey(Object key) {
    return findOwner(key) != INFRASTRUCTURE;
  }

  /** Looks through the JDK, whose string concatenation or collections may make the call. */
  static boolean isCalledByApplication() {
    return findCallerOutsideJdk().filter(type -> !isInfrastructure(type.getName())).isPresent();
  }

  /** Prometheus limits its rate of exemplars by timers, whose futures it gives to no other code. */
  static boolean isCalledByPrometheus() {
    return findCallerOutsideJdk()
        .filter(type -> type.getName().startsWith("io.prometheus."))
        .isPresent();
  }

  private static Optional<Class<?>> findCallerOutsideJdk() {
    return WALKER.walk(
        frames -> listCallers(frames).filter(type -> type.getClassLoader() != null).findFirst());
  }

  static boolean isCalledDirectlyByApplication() {
    return findCaller(_ -> false).filter(type -> isInfrastructure(type.getName())).isEmpty();
  }

  static boolean isCalledOutsideFrameworks() {
    return findCaller(_ -> false).filter(type -> !isFrameworkClass(type)).isPresent();
  }

  public static boolean isFrameworkClass(Class<?> type) {
    return !ApplicationCode.contains(type)
        && (isInfrastructure(type.getName())
            || FRAMEWORK_CLASS.matcher(type.getName()).lookingAt());
  }

  static boolean isFrameworkVariable(ThreadLocal<?> variable) {
    return isFrameworkClass(findOwner(variable));
  }

  /** Returns whether the caller only selects, names or tags an observation. */
  static boolean isInTelemetryCallback() {
    return WALKER.walk(
        frames -> {
          List<Class<?>> callers = listCallers(frames).toList();
          for (int index = 1; index < callers.size(); index++) {
            if (callers.get(index).getPackageName().equals(Observation.class.getPackageName())) {
              Class<?> callback = callers.get(index - 1);
              return ObservationPredicate.class.isAssignableFrom(callback)
                  || ObservationConvention.class.isAssignableFrom(callback)
                  || ObservationFilter.class.isAssignableFrom(callback);
            }
          }
          return false;
        });
  }

  /**
   * Returns whether the submitter of a task is an unknown library or an executor of the
   * application. The task may then be a worker that drains a queue, which other requests fill too.
   */
  static boolean isCalledByUnknownExecutor() {
    boolean isUnknown =
        WALKER.walk(
            frames ->
                listCallers(frames)
                    .filter(type -> !FORWARDS_TASKS.get(type))
                    .findFirst()
                    .filter(type -> !isApplicationCode(type))
                    .isPresent());
    return isUnknown && !isInWrappedExecutor();
  }

  private static boolean isApplicationCode(Class<?> type) {
    return !Executor.class.isAssignableFrom(type)
        && !Executor.class.isAssignableFrom(type.getNestHost())
        && (isStarterClass(type) || ApplicationCode.contains(type));
  }

  private static boolean isInWrappedExecutor() {
    return WALKER.walk(
        frames -> listCallers(frames).anyMatch(type -> type.getNestHost() == PulseCache.class));
  }

  /**
   * Returns the first caller that {@code isSkipped} does not match. Looks through reflection, and
   * through a Spring proxy with its advice, as that of a lazy or scoped bean.
   */
  public static Optional<Class<?>> findCaller(Predicate<Class<?>> isSkipped) {
    return WALKER.walk(
        frames -> {
          boolean isInProxy = false;
          for (var callers = listCallers(frames).iterator(); callers.hasNext(); ) {
            Class<?> type = callers.next();
            if (isInProxy || type == AopUtils.class) {
              isInProxy = !SpringProxy.class.isAssignableFrom(type) && !Proxy.isProxyClass(type);
            } else if (!isSkipped.test(type) && !isReflection(type.getName())) {
              return Optional.of(type);
            }
          }
          return Optional.empty();
        });
  }

  private static boolean isReflection(String className) {
    return REFLECTION_PREFIXES.stream().anyMatch(className::startsWith);
  }

  static boolean isCatalogLookup() {
    return WALKER.walk(
        frames -> frames.anyMatch(frame -> CATALOG_READERS.contains(frame.getClassName())));
  }

  private static Class<?> findOwner(Object variable) {
    Class<?> owner = owners.getIfPresent(variable);
    if (owner == null) {
      Class<?> caller =
          WALKER.walk(
              frames ->
                  listCallers(frames)
                      .dropWhile(ThreadLocal.class::isAssignableFrom)
                      .dropWhile(type -> isReflection(type.getName()))
                      .findFirst()
                      .orElse(CallerClassifier.class));
      owner = isInfrastructure(caller.getName()) ? INFRASTRUCTURE : caller;
      owners.put(variable, owner);
    }
    return owner;
  }

  /** Skips the frames of the listener and of the instrumented method. */
  private static Stream<Class<?>> listCallers(Stream<StackWalker.StackFrame> frames) {
    return frames
        .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
        .dropWhile(CallerClassifier::isStarterClass)
        .skip(1);
  }

  private static boolean isStarterClass(Class<?> type) {
    return type.getName().startsWith(STARTER_PREFIX);
  }

  private static boolean isInfrastructure(String className) {
    return INFRASTRUCTURE_PREFIXES.stream().anyMatch(className::startsWith);
  }
}
