package dev.pulsecache.api.internal;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the classes whose code a handler can run through the objects that it holds. */
final class HandlerClasses {
  private static final int MAX_OBJECT_COUNT = 200;

  private HandlerClasses() {}

  /** A lambda's own class is unknown, so each class of its source file counts. */
  static Stream<Class<?>> streamCodeClasses(Object object) {
    Class<?> type = object.getClass();
    return type.isHidden()
        ? Stream.of(type.getNestMembers()).filter(member -> !member.isHidden())
        : Stream.of(type);
  }

  /** Returns the code classes of the nearest objects in the instance fields of {@code handler}. */
  static Set<Class<?>> listReachableClasses(Object handler) {
    Set<Class<?>> classes = new LinkedHashSet<>();
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Queue<Object> pending = new ArrayDeque<>(List.of(handler));
    while (!pending.isEmpty() && visited.size() < MAX_OBJECT_COUNT) {
      Object object = pending.remove();
      if (isApplicationClass(object.getClass()) && visited.add(object)) {
        streamCodeClasses(object).forEach(classes::add);
        addFieldValues(object, pending);
      }
    }
    return classes;
  }

  private static boolean isApplicationClass(Class<?> type) {
    return !type.getModule().isNamed() && !type.isArray();
  }

  private static void addFieldValues(Object object, Queue<Object> values) {
    try {
      for (Class<?> type = object.getClass();
          type != null && isApplicationClass(type);
          type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
            Stream.ofNullable(field.get(object)).forEach(values::add);
          }
        }
      }
    } catch (IllegalAccessException | LinkageError _) {
      // A library's field can have the type of an optional dependency that is absent.
    }
  }
}
