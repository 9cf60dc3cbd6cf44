package dev.pulsecache.spring.keys;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/** Finds what, besides its elements, determines the behavior of a collection class of the JDK. */
final class JdkCollections {
  /** The sets, maps and queues that have no state other than their elements. */
  private static final Pattern PLAIN_CLASS_NAME =
      Pattern.compile(
          "java\\.util\\.(concurrent\\.)?((Linked|Concurrent)?Hash(Map|Set|table)(\\$.*)?"
              + "|Abstract(Map|Set)|\\w*Enum(Map|Set)|ImmutableCollections\\$.*"
              + "|Collections\\$(Empty|Singleton)(Map|Set)|CopyOnWriteArraySet|ArrayDeque"
              + "|ConcurrentLinked(Queue|Deque))");

  private static final Pattern WRAPPER_CLASS_NAME =
      Pattern.compile(
          "java\\.util\\.Collections\\$(Unmodifiable|Synchronized|Checked|SetFromMap).*");

  /** {@code field} holds a wrapper's delegate, or the defaults of {@link Properties}. */
  private record Layout(boolean isPlain, @Nullable Field field) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          if (!KeyEncoder.isJdkClass(type)) {
            return get(type.getSuperclass());
          }
          Field field =
              type == Properties.class
                  ? ReflectionUtils.findField(type, "defaults")
                  : findDelegateField(type);
          return new Layout(PLAIN_CLASS_NAME.matcher(type.getName()).matches(), field);
        }
      };

  private JdkCollections() {}

  /** Returns null unless {@code type} is a wrapper of {@link java.util.Collections}. */
  static @Nullable Field findDelegateField(Class<?> type) {
    if (!WRAPPER_CLASS_NAME.matcher(type.getName()).matches()) {
      return null;
    }
    Field field = ReflectionUtils.findField(type, "m");
    return field == null ? ReflectionUtils.findField(type, "c") : field;
  }

  /** Returns the comparator or the defaults of {@code collection}, or null for an unknown class. */
  static @Nullable List<@Nullable Object> listHiddenState(Object collection)
      throws IllegalAccessException {
    Layout layout = LAYOUTS.get(collection.getClass());
    if (layout.isPlain || collection instanceof List) {
      return List.of();
    }
    // The agent opens java.util.
    if (layout.field != null && layout.field.trySetAccessible()) {
      Object state = layout.field.get(collection);
      return collection instanceof Properties ? Arrays.asList(state) : listHiddenState(state);
    }
    return switch (collection) {
      case SortedMap<?, ?> map -> Arrays.asList(map.comparator());
      case SortedSet<?> set -> Arrays.asList(set.comparator());
      case PriorityQueue<?> queue -> Arrays.asList(queue.comparator());
      case Map<?, ?> _, Set<?> _, Queue<?> _ -> null;
      default -> List.of();
    };
  }
}
