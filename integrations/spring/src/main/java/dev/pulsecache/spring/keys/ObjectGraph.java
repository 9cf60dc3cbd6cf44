package dev.pulsecache.spring.keys;

import java.util.ArrayDeque;
import java.util.Calendar;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.springframework.util.ReflectionUtils;

/** Finds the objects through which a value can be modified. */
public final class ObjectGraph {
  private ObjectGraph() {}

  /**
   * Returns the mutable objects that are reachable from {@code root}, by identity. The traversal
   * does not enter an object that {@code isTraversable} rejects.
   */
  public static Set<Object> findMutableObjects(Object root, Predicate<Object> isTraversable) {
    Set<Object> objects = findObjects(root, isTraversable);
    objects.removeIf(value -> !isMutable(value));
    return objects;
  }

  /** Like {@link #findMutableObjects}, but includes immutable objects other than enum constants. */
  public static Set<Object> findObjects(Object root, Predicate<Object> isTraversable) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> pending = new ArrayDeque<>(List.of(root));
    while (!pending.isEmpty()) {
      Object value = pending.pop();
      if (!(value instanceof Enum) && visited.add(value) && isTraversable.test(value)) {
        listReferences(value).filter(Objects::nonNull).forEach(pending::push);
      }
    }
    return visited;
  }

  private static Stream<?> listReferences(Object value) {
    return switch (value) {
      case Object[] elements -> Stream.of(elements);
      case Optional<?> optional -> optional.stream();
      case Collection<?> elements -> elements.stream();
      case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
      default ->
          KeyEncoder.FIELDS.get(value.getClass()).stream()
              .filter(field -> field.canAccess(value))
              .map(field -> ReflectionUtils.getField(field, value));
    };
  }

  public static boolean isMutable(Object value) {
    Class<?> type = value.getClass();
    if (value instanceof Collection || value instanceof Map) {
      return !type.getName().startsWith("java.util.ImmutableCollections")
          && !type.getName().startsWith("java.util.Collections$Empty");
    }
    return type.isArray()
        || value instanceof Date
        || value instanceof Calendar
        || !(type.isRecord() || KeyEncoder.isJdkClass(type));
  }
}
