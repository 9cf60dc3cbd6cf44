package dev.pulsecache.spring;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/**
 * A version for each mutable object in a {@link StateSnapshot}. The application's writes replace
 * it, which reveals a change that is undone before the content is compared. Thread-safe.
 */
final class ContentVersions {
  private static final Cache<Object, Object> versions =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** Ends the search for the source of a view even in a cycle. */
  private static final int MAX_VIEW_DEPTH = 8;

  /** {@code hasVersions} spares the writes of most classes an identity hash code. */
  private record ClassTraits(AtomicBoolean hasVersions, @Nullable Field sourceField) {}

  private static final ClassValue<ClassTraits> TRAITS =
      new ClassValue<>() {
        @Override
        protected ClassTraits computeValue(Class<?> type) {
          return new ClassTraits(new AtomicBoolean(), CollectionViews.findSourceField(type));
        }
      };

  /** Marks the hash codes of objects that have had a version, which spares most others a lookup. */
  private static final AtomicIntegerArray hashFilter = new AtomicIntegerArray(1 << 16);

  private ContentVersions() {}

  private static int getFilterIndex(Object object) {
    return System.identityHashCode(object) & (hashFilter.length() - 1);
  }

  /** A collection shares one version with its views, wrappers and iterators. */
  private static Object findSource(Object object) {
    Object source = object;
    for (int depth = 0; depth < MAX_VIEW_DEPTH; depth++) {
      Field field = TRAITS.get(source.getClass()).sourceField;
      Object next = field == null ? null : ReflectionUtils.getField(field, source);
      if (next == null) {
        break;
      }
      source = next;
    }
    return source;
  }

  static Object getVersion(Object object) {
    return versions.get(
        findSource(object),
        source -> {
          TRAITS.get(source.getClass()).hasVersions.set(true);
          hashFilter.set(getFilterIndex(source), 1);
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
    if (object == null) {
      return;
    }
    Object source = object;
    ClassTraits traits = TRAITS.get(object.getClass());
    if (traits.sourceField != null) {
      source = findSource(object);
      traits = TRAITS.get(source.getClass());
    }
    if (traits.hasVersions.get() && hashFilter.get(getFilterIndex(source)) != 0) {
      versions.invalidate(source);
    }
  }
}
