package dev.pulsecache.runtime.call;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Table;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Approximates the heap that a decoded value takes, which ranges from a fraction of its encoded
 * length to dozens of times that. It assumes compressed references.
 */
final class ValueSize {
  private static final int HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;
  private static final int COLLECTION_BYTES = 48;
  private static final int NODE_BYTES = 40;

  /** Ends the traversal of a value that refers to objects which its codec did not create. */
  private static final int MAX_BYTES_PER_ENCODED_BYTE = 64;

  /** A shorter body is decoded without a reservation. */
  private static final int MIN_ESTIMATED_BYTES = 16 << 10;

  private static final int ESTIMATED_BYTES_PER_TOKEN = 32;

  private record Layout(int byteCount, List<Field> referenceFields) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return computeLayout(type);
        }
      };

  private final Deque<Object> pendingObjects = new ArrayDeque<>(0);
  private @Nullable Set<Object> visitedObjects;
  private long byteCount;

  private ValueSize() {}

  /** Returns what to reserve while {@code body} is decoded, from its count of JSON delimiters. */
  static long estimateBytes(byte[] body) {
    if (body.length < MIN_ESTIMATED_BYTES) {
      return 0;
    }
    long tokenCount = 0;
    for (byte character : body) {
      tokenCount += character == ',' || character == '[' || character == '{' ? 1 : 0;
    }
    return tokenCount * ESTIMATED_BYTES_PER_TOKEN;
  }

  /** Returns the upper bound of {@link #measureBytes}. */
  static long getMaxBytes(long encodedLength) {
    return MAX_BYTES_PER_ENCODED_BYTE * (encodedLength + 1);
  }

  /** Measures {@code value}, which has just been decoded from {@code encodedLength} bytes. */
  static long measureBytes(@Nullable Object value, long encodedLength) {
    long maxBytes = getMaxBytes(encodedLength);
    var size = new ValueSize();
    size.addValue(value);
    try {
      while (!size.pendingObjects.isEmpty() && size.byteCount < maxBytes) {
        size.addContents(size.pendingObjects.pop());
      }
    } catch (ConcurrentModificationException | UnsupportedOperationException _) {
      return maxBytes;
    }
    return Math.min(size.byteCount, maxBytes);
  }

  private void addValue(@Nullable Object value) {
    switch (value) {
      case null -> {}
      case Boolean _, Enum<?> _, Class<?> _, Table<?> _, Codec<?> _ -> {}
      case String text -> byteCount += 3L * HEADER_BYTES + text.length();
      case Integer _, Long _, Double _ -> byteCount += HEADER_BYTES;
      case Buffer buffer -> byteCount += COLLECTION_BYTES + buffer.capacity();
      default -> pendingObjects.push(value);
    }
  }

  private void addContents(Object value) {
    switch (value) {
      case Optional<?> optional -> addValue(optional.orElse(null));
      case Collection<?> elements -> {
        long elementBytes = elements instanceof RandomAccess ? REFERENCE_BYTES : NODE_BYTES;
        byteCount += COLLECTION_BYTES + elementBytes * elements.size();
        elements.forEach(this::addValue);
      }
      case Map<?, ?> map -> {
        byteCount += COLLECTION_BYTES + (long) NODE_BYTES * map.size();
        map.forEach(
            (key, element) -> {
              addValue(key);
              addValue(element);
            });
      }
      case Object[] elements -> {
        byteCount += HEADER_BYTES + (long) REFERENCE_BYTES * elements.length;
        for (Object element : elements) {
          addValue(element);
        }
      }
      default -> addObject(value);
    }
  }

  private void addObject(Object value) {
    Class<?> type = value.getClass();
    if (type.isArray()) {
      byteCount +=
          HEADER_BYTES + (long) getFieldBytes(type.componentType()) * Array.getLength(value);
    } else if (value instanceof Record || markVisited(value)) {
      Layout layout = LAYOUTS.get(type);
      byteCount += layout.byteCount;
      try {
        for (Field field : layout.referenceFields) {
          addValue(field.get(value));
        }
      } catch (IllegalAccessException e) {
        throw new LinkageError("a field of " + type.getName() + " is no longer accessible", e);
      }
    }
  }

  /** A mutable object can be part of a cycle. */
  private boolean markVisited(Object value) {
    if (visitedObjects == null) {
      visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    return visitedObjects.add(value);
  }

  private static Layout computeLayout(Class<?> type) {
    int byteCount = HEADER_BYTES;
    List<Field> referenceFields = new ArrayList<>();
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          byteCount += getFieldBytes(field.getType());
          if (!field.getType().isPrimitive() && field.trySetAccessible()) {
            referenceFields.add(field);
          }
        }
      }
    }
    return new Layout(byteCount, List.copyOf(referenceFields));
  }

  private static int getFieldBytes(Class<?> type) {
    if (type == long.class || type == double.class) {
      return Long.BYTES;
    }
    if (type == short.class || type == char.class) {
      return Short.BYTES;
    }
    return type == byte.class || type == boolean.class ? Byte.BYTES : REFERENCE_BYTES;
  }
}
