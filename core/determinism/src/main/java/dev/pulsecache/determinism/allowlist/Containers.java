package dev.pulsecache.determinism.allowlist;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists the objects that an immutable container refers to. */
final class Containers {
  private Containers() {}

  /** Returns null if the parts are inaccessible or can be replaced. A part may be null. */
  static @Nullable List<?> listParts(Object container) {
    List<@Nullable Object> parts = new ArrayList<>();
    switch (container) {
      case Optional<?> optional -> parts.add(optional.orElse(null));
      case Map.Entry<?, ?> entry -> parts.addAll(Arrays.asList(entry.getKey(), entry.getValue()));
      case Collection<?> elements -> {
        parts.addAll(elements);
        parts.add(elements instanceof SortedSet<?> set ? set.comparator() : null);
      }
      case Map<?, ?> map -> {
        parts.addAll(map.keySet());
        parts.addAll(map.values());
        parts.add(map instanceof SortedMap<?, ?> sortedMap ? sortedMap.comparator() : null);
      }
      default -> {
        List<?> values = readAllFields(container);
        return values == null
                && container instanceof Comparator
                && container instanceof Serializable
            ? listSerializedParts(container)
            : values;
      }
    }
    return parts;
  }

  private static @Nullable List<?> readAllFields(Object container) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> type = container.getClass(); type != null; type = type.getSuperclass()) {
      fields.addAll(listInstanceFields(type));
    }
    return fields.stream().allMatch(field -> Modifier.isFinal(field.getModifiers()))
        ? readFields(container, fields)
        : null;
  }

  static List<Field> listInstanceFields(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .toList();
  }

  /** Returns null if a field is inaccessible. */
  static @Nullable List<?> readFields(Object owner, List<Field> fields) {
    List<@Nullable Object> values = new ArrayList<>();
    try {
      for (Field field : fields) {
        field.trySetAccessible();
        values.add(field.get(owner));
      }
      return values;
    } catch (IllegalAccessException _) {
      return null;
    }
  }

  static boolean isEmptyArray(Object object) {
    return object.getClass().isArray() && Array.getLength(object) == 0;
  }

  /** The JDK encapsulates the fields of its comparators, but passes them to a serializer. */
  private static @Nullable List<?> listSerializedParts(Object container) {
    List<@Nullable Object> parts = new ArrayList<>();
    try (var stream =
        new ObjectOutputStream(OutputStream.nullOutputStream()) {
          private boolean isRoot = true;

          {
            enableReplaceObject(true);
          }

          @Override
          protected @Nullable Object replaceObject(Object object) {
            boolean wasRoot = isRoot;
            isRoot = false;
            if (object instanceof SerializedLambda lambda
                && lambda.getCapturingClass().startsWith("java/util/")) {
              IntStream.range(0, lambda.getCapturedArgCount())
                  .forEach(index -> parts.add(lambda.getCapturedArg(index)));
            } else if (wasRoot) {
              return object;
            } else {
              parts.add(object);
            }
            return null;
          }
        }) {
      stream.writeObject(container);
      return parts;
    } catch (IOException _) {
      return null;
    }
  }
}
