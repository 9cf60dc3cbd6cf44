package dev.pulsecache.spring;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * A version for each mutable object in a {@link StateSnapshot}. The application's writes replace
 * it, which reveals a change that is undone before the content is compared. Thread-safe.
 */
final class ContentVersions {
  private static final Cache<Object, Object> versions =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** Spares the writes of most classes an identity hash code. */
  private static final ClassValue<AtomicBoolean> HAS_VERSIONS =
      new ClassValue<>() {
        @Override
        protected AtomicBoolean computeValue(Class<?> type) {
          return new AtomicBoolean();
        }
      };

  /** Marks the hash codes of objects that have had a version, which spares most others a lookup. */
  private static final AtomicIntegerArray hashFilter = new AtomicIntegerArray(1 << 16);

  private ContentVersions() {}

  private static int getFilterIndex(Object object) {
    return System.identityHashCode(object) & (hashFilter.length() - 1);
  }

  static Object getVersion(Object object) {
    return versions.get(
        object,
        _ -> {
          HAS_VERSIONS.get(object.getClass()).set(true);
          hashFilter.set(getFilterIndex(object), 1);
          return new Object();
        });
  }

  /** The listener of {@link Hook#CONTENT_REPLACEMENT}. */
  static void handleReplacement(@Nullable Object object, @Nullable Object values) {
    if (values instanceof Object[] pair && !StateSnapshot.isSamePart(pair[0], pair[1])) {
      handleWrite(object);
    }
  }

  static void handleWrite(@Nullable Object object) {
    if (object != null
        && HAS_VERSIONS.get(object.getClass()).get()
        && hashFilter.get(getFilterIndex(object)) != 0) {
      versions.invalidate(object);
    }
  }
}
