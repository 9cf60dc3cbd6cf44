package dev.pulsecache.spring.shared;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.spring.tracking.CallerClassifier;
import dev.pulsecache.spring.tracking.TrackingScope;
import java.util.Collections;
import org.jspecify.annotations.Nullable;
import org.springframework.context.expression.EnvironmentAccessor;
import org.springframework.core.env.Environment;
import org.springframework.core.env.PropertyResolver;
import org.springframework.expression.spel.support.ReflectiveMethodExecutor;

/**
 * Maps the application's reads of system properties and {@link Environment} properties to {@link
 * SharedField}s. Thread-safe.
 */
public final class SharedSettings {
  public static final String DECLARATION = PropertyResolver.class.getName() + ".getProperty";

  /** The {@link FieldReads} of a run or of a method keep a field reachable. */
  private static final Cache<Setting, SharedField> fields =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  /** {@code environment} is null for a system property. */
  private record Setting(@Nullable Environment environment, String name) {
    @Nullable Object readValue() {
      if (environment == null) {
        return System.getProperty(name);
      }
      return name.contains("${")
          ? environment.resolvePlaceholders(name)
          : environment.getProperty(name, Object.class);
    }
  }

  private SharedSettings() {}

  /** Must be called inside {@code Hook.SETTING_READ}. */
  public static void recordRead(
      TrackingScope scope, @Nullable Environment environment, String name) {
    // A framework resolves the placeholders that the application has written, as in a query.
    if ((environment != null && name.contains("${")) || isReadByApplication()) {
      scope
          .getChecker()
          .trackContent(
              fields.get(
                  new Setting(environment, environment == null ? name : trimLiteralText(name)),
                  setting ->
                      SharedField.createComparedField(
                          "the property " + setting.name,
                          () -> Collections.singletonList(setting.readValue()))),
              DECLARATION);
    }
  }

  /** A SpEL expression is the application's code too. */
  private static boolean isReadByApplication() {
    return CallerClassifier.findCaller(type -> type.getPackageName().equals("java.lang"))
        .filter(
            type ->
                ApplicationCode.contains(type)
                    || type == ReflectiveMethodExecutor.class
                    || type == EnvironmentAccessor.class)
        .isPresent();
  }

  /** Removes the text around the placeholders of {@code name}, which may differ in each call. */
  private static String trimLiteralText(String name) {
    int startIndex = name.indexOf("${");
    int endIndex = name.lastIndexOf('}');
    // A backslash may escape a placeholder.
    return startIndex >= 0 && endIndex > startIndex && !name.contains("\\")
        ? name.substring(startIndex, endIndex + 1)
        : name;
  }
}
