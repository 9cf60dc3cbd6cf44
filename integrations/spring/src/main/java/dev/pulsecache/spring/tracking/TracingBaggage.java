package dev.pulsecache.spring.tracking;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.context.ApplicationContext;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.function.SingletonSupplier;

/** Reads the baggage that a tracer adds to the headers of calls. The libraries are optional. */
public final class TracingBaggage {
  private static final @Nullable Method MICROMETER_GETTER =
      findMethod("io.micrometer.tracing.Tracer", "getAllBaggage");
  private static final @Nullable Method BRAVE_GETTER =
      findMethod("brave.baggage.BaggageField", "getAllValues");
  private static final @Nullable Method OPEN_TELEMETRY_GETTER =
      findMethod("io.opentelemetry.api.baggage.Baggage", "current");

  public static final boolean HAS_TRACER =
      MICROMETER_GETTER != null || BRAVE_GETTER != null || OPEN_TELEMETRY_GETTER != null;

  private final SingletonSupplier<List<?>> managers;

  public TracingBaggage(ApplicationContext context) {
    managers =
        SingletonSupplier.of(
            () ->
                MICROMETER_GETTER == null
                    ? List.of()
                    : context.getBeanProvider(MICROMETER_GETTER.getDeclaringClass()).stream()
                        .toList());
  }

  private static @Nullable Method findMethod(String className, String methodName) {
    ClassLoader loader = TracingBaggage.class.getClassLoader();
    return ClassUtils.isPresent(className, loader)
        ? ClassUtils.getMethod(ClassUtils.resolveClassName(className, loader), methodName)
        : null;
  }

  /** Returns the current thread's baggage in each tracer. */
  List<@Nullable Object> readValues() {
    List<@Nullable Object> values = new ArrayList<>();
    for (Object manager : managers.obtain()) {
      values.add(ReflectionUtils.invokeMethod(requireNonNull(MICROMETER_GETTER), manager));
    }
    for (Method getter : Arrays.asList(BRAVE_GETTER, OPEN_TELEMETRY_GETTER)) {
      values.add(getter == null ? null : ReflectionUtils.invokeMethod(getter, null));
    }
    return values;
  }
}
