package dev.pulsecache.spring;

import static java.util.Objects.requireNonNullElse;

import jakarta.servlet.ServletContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.springframework.core.env.Environment;

/**
 * Maps the application's reads of system properties, {@link Environment} properties and servlet
 * context attributes to {@link SharedField}s. Thread-safe.
 */
final class SharedSettings {
  /** Bounds the memory and the cost of a hit if the names come from requests. */
  private static final int MAX_SETTING_COUNT = 1024;

  private static final Map<Setting, SharedField> fields = new ConcurrentHashMap<>();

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
        case ServletContext context -> context.getAttribute(name);
        case null, default -> System.getProperty(name);
      };
    }
  }

  private SharedSettings() {}

  /** Must be called inside {@link Hook#SETTING_READ}. */
  static void recordRead(TrackingScope scope, @Nullable Object source, @Nullable String name) {
    if (CallerClassifier.findCaller(type -> type.getPackageName().equals("java.lang"))
        .filter(ApplicationClasses::contains)
        .isEmpty()) {
      return;
    }
    var setting = new Setting(source, name);
    if (fields.size() < MAX_SETTING_COUNT || fields.containsKey(setting)) {
      scope.recordFieldRead(
          fields.computeIfAbsent(
              setting,
              _ ->
                  SharedField.createSetting(
                      requireNonNullElse(name, "System.getProperties()"), setting::readValue)));
    } else {
      scope.markUncacheable(
          MissCause.create(
              "shared_state",
              "the application has read over " + MAX_SETTING_COUNT + " distinct properties"));
    }
  }
}
