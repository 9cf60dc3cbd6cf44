package dev.pulsecache.spring;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import jakarta.servlet.ServletContext;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.ConfigurableBeanFactory;
import org.springframework.beans.factory.config.EmbeddedValueResolver;
import org.springframework.context.expression.EnvironmentAccessor;
import org.springframework.core.env.Environment;
import org.springframework.expression.spel.support.ReflectiveMethodExecutor;

/**
 * Maps the application's reads of system properties, {@link Environment} properties and servlet
 * context attributes to {@link SharedField}s. Thread-safe.
 */
final class SharedSettings {
  /** The {@link FieldReads} of a run or of a method keep a field reachable. */
  private static final Cache<Setting, SharedField> fields =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  /** {@code source} is null for a system property, and {@code name} too for all of them. */
  private record Setting(@Nullable Object source, @Nullable String name) {
    @Nullable Object readValue() {
      if (name == null) {
        return System.getProperties();
      }
      return switch (source) {
        case Environment environment when name.contains("${") ->
            environment.resolvePlaceholders(name);
        case Environment environment -> environment.getProperty(name, Object.class);
        case ConfigurableBeanFactory factory -> factory.resolveEmbeddedValue(name);
        case ServletContext context -> context.getAttribute(name);
        case null, default -> System.getProperty(name);
      };
    }
  }

  private SharedSettings() {}

  /** Must be called inside {@link Hook#SETTING_READ}. */
  static void recordRead(TrackingScope scope, @Nullable Object source, @Nullable String name) {
    boolean isLiteral =
        source instanceof ConfigurableBeanFactory && (name == null || !name.contains("${"));
    if (isLiteral || !isReadByApplication()) {
      return;
    }
    scope.recordFieldRead(
        fields.get(
            new Setting(
                source,
                source == null || source instanceof ServletContext ? name : trimLiteralText(name)),
            setting ->
                SharedField.createSetting(
                    requireNonNullElse(setting.name, "System.getProperties()"),
                    setting::readValue)));
  }

  /** A SpEL expression is the application's code too. */
  private static boolean isReadByApplication() {
    return CallerClassifier.findCaller(
            type ->
                type.getPackageName().equals("java.lang") || type == EmbeddedValueResolver.class)
        .filter(
            type ->
                ApplicationClasses.contains(type)
                    || type == ReflectiveMethodExecutor.class
                    || type == EnvironmentAccessor.class)
        .isPresent();
  }

  /** Removes the text around the placeholders of {@code name}, which may differ in each call. */
  private static @Nullable String trimLiteralText(@Nullable String name) {
    if (name == null || name.contains("\\")) {
      return name; // A backslash may escape a placeholder.
    }
    int startIndex = name.indexOf("${");
    int endIndex = name.lastIndexOf('}');
    return startIndex >= 0 && endIndex > startIndex
        ? name.substring(startIndex, endIndex + 1)
        : name;
  }
}
