package dev.pulsecache.spring;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A version for each mutable object in a {@link StateSnapshot}. The application's writes replace
 * it, which reveals a change that is undone before the content is compared. Thread-safe.
 */
final class ContentVersions {
  private static final Cache<Object, Object> versions =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** Spares the writes of most classes a lookup. */
  private static final ClassValue<AtomicBoolean> HAS_VERSIONS =
      new ClassValue<>() {
        @Override
        protected AtomicBoolean computeValue(Class<?> type) {
          return new AtomicBoolean();
        }
      };

  private ContentVersions() {}

  static Object getVersion(Object object) {
    return versions.get(
        object,
        _ -> {
          HAS_VERSIONS.get(object.getClass()).set(true);
          return new Object();
        });
  }

  static void handleWrite(@Nullable Object object) {
    if (object != null && HAS_VERSIONS.get(object.getClass()).get()) {
      versions.invalidate(object);
    }
  }
}
