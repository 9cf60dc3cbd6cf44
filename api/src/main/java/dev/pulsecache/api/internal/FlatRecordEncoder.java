package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes the JSON that Jackson would for a record of integers and plain ASCII strings. Most
 * requests have that form, and every hit encodes its request, where setting up a Jackson generator
 * costs more than the rest of the hit (journal/in-process-hit.md).
 */
final class FlatRecordEncoder {
  private static final Set<Class<?>> INTEGER_TYPES =
      Set.of(long.class, int.class, short.class, byte.class);
  private static final int EXPECTED_VALUE_LENGTH = 8;

  /** The {@code prefix} is the text between the previous value and this one. */
  private record Component(String prefix, boolean isString, MethodHandle accessor) {}

  private final Component[] components;
  private final int expectedLength;

  private FlatRecordEncoder(Component[] components) {
    this.components = components;
    this.expectedLength =
        Arrays.stream(components)
            .mapToInt(component -> component.prefix.length() + EXPECTED_VALUE_LENGTH)
            .sum();
  }

  /** Returns an encoder, or null if {@code type} needs Jackson. */
  static @Nullable FlatRecordEncoder tryCreate(Class<?> type) {
    if (!type.isRecord() || type.getRecordComponents().length == 0 || isCustomized(type)) {
      return null;
    }
    List<Component> components = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      boolean isString = component.getType() == String.class;
      Method accessor = component.getAccessor();
      if (!(isString || INTEGER_TYPES.contains(component.getType()))
          || !isPlainAscii(component.getName())
          || !accessor.trySetAccessible()) {
        return null;
      }
      String prefix = (components.isEmpty() ? "{\"" : ",\"") + component.getName() + "\":";
      MethodType signature =
          MethodType.methodType(isString ? String.class : long.class, Object.class);
      try {
        components.add(
            new Component(
                prefix, isString, MethodHandles.lookup().unreflect(accessor).asType(signature)));
      } catch (IllegalAccessException e) {
        throw new LinkageError(accessor + " is not accessible", e);
      }
    }
    return new FlatRecordEncoder(components.toArray(Component[]::new));
  }

  /** Returns whether an annotation, an interface or a bean getter may change Jackson's output. */
  private static boolean isCustomized(Class<?> type) {
    return type.getInterfaces().length > 0
        || type.getAnnotations().length > 0
        || Arrays.stream(type.getDeclaredMethods())
            .anyMatch(method -> method.getName().matches("(get|is).+"))
        || Arrays.stream(type.getDeclaredConstructors())
            .anyMatch(
                constructor ->
                    isAnyAnnotated(constructor) || isAnyAnnotated(constructor.getParameters()))
        || isAnyAnnotated(type.getDeclaredMethods())
        || isAnyAnnotated(type.getDeclaredFields());
  }

  private static boolean isAnyAnnotated(AnnotatedElement... elements) {
    return Arrays.stream(elements).anyMatch(element -> element.getAnnotations().length > 0);
  }

  /** Returns the JSON of {@code record}, or null if one of its strings needs Jackson. */
  byte @Nullable [] tryEncode(Object record) {
    var json = new StringBuilder(expectedLength);
    try {
      for (Component component : components) {
        json.append(component.prefix);
        if (component.isString) {
          String text = (String) component.accessor.invokeExact(record);
          if (text == null || !isPlainAscii(text)) {
            return null;
          }
          json.append('"').append(text).append('"');
        } else {
          json.append((long) component.accessor.invokeExact(record));
        }
      }
    } catch (Throwable e) {
      throw new IllegalArgumentException("an accessor of " + record.getClass() + " failed", e);
    }
    return json.append('}').toString().getBytes(UTF_8);
  }

  private static boolean isPlainAscii(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' '
          || character > '~'
          || character == '"'
          || character == '\\'
          || character == '/') {
        return false;
      }
    }
    return true;
  }
}
