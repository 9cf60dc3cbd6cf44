package dev.pulsecache.determinism.allowlist;

import dev.pulsecache.api.PulseConstant;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether cached code may use an object that outlives its run. It examines objects and not
 * declared types. The time is linear in the number of reachable objects, and the verdict on an
 * object never changes, so callers should remember it. Thread-safe.
 */
public final class SharedValues {
  private enum Category {
    /** Immutable, a tracked client, or declared by the user. */
    ACCEPTED,
    CONTAINER,

    /** A class of the application that has only final fields. */
    FINAL_FIELDS,
    MUTABLE
  }

  private record Layout(Category category, List<Field> referenceFields) {
    Layout(Category category) {
      this(category, List.of());
    }
  }

  private final Allowlist allowlist;
  private final TrustedCalls trustedCalls;
  private final Predicate<Class<?>> isApplicationClass;
  private final ClassValue<Layout> layouts =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return computeLayout(type);
        }
      };

  /** {@code isApplicationClass} tells whether a class is instrumented. It receives no lambda. */
  public SharedValues(
      Allowlist allowlist, TrustedCalls trustedCalls, Predicate<Class<?>> isApplicationClass) {
    this.allowlist = allowlist;
    this.trustedCalls = trustedCalls;
    this.isApplicationClass = isApplicationClass;
  }

  /**
   * Returns the class of an object that {@code value} leads to and that is neither immutable nor a
   * tracked client, or null if there is none. It prefers one that is none of the {@link
   * ExpiringInputs}.
   *
   * @param isTracked accepts the further objects whose state the caller tracks, such as the
   *     application's beans. It must not accept an arbitrary library's object, which may implement
   *     a permitted interface.
   */
  public @Nullable Class<?> findMutableClass(@Nullable Object value, Predicate<Object> isTracked) {
    return value == null ? null : findMutableClass(value, isTracked, _ -> {});
  }

  /** Also passes each object that it reaches to {@code visitor}, at least once. */
  public @Nullable Class<?> findMutableClass(
      Object value, Predicate<Object> isTracked, Consumer<Object> visitor) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> pending = new ArrayDeque<>(List.of(value));
    Class<?> mutableClass = null;
    while (!pending.isEmpty()) {
      Object object = pending.pop();
      visitor.accept(object);
      Layout layout = layouts.get(object.getClass());
      if (layout.category == Category.ACCEPTED || !visited.add(object) || isTracked.test(object)) {
        continue;
      }
      List<?> parts = listParts(object, layout);
      if (parts == null) {
        mutableClass = object.getClass();
        if (!ExpiringInputs.containsClass(mutableClass)) {
          break;
        }
        continue;
      }
      for (Object part : parts) {
        if (part != null) {
          pending.push(part);
        }
      }
    }
    return mutableClass;
  }

  /** Returns whether {@link #findMutableClass} examines the elements of {@code object}. */
  public boolean isImmutableContainer(Object object) {
    return layouts.get(object.getClass()).category == Category.CONTAINER;
  }

  /** Returns null if {@code object} itself is mutable, or if its parts are inaccessible. */
  private static @Nullable List<?> listParts(Object object, Layout layout) {
    return switch (layout.category) {
      case ACCEPTED -> List.of();
      case CONTAINER -> Containers.listParts(object);
      case FINAL_FIELDS -> Containers.readFields(object, layout.referenceFields);
      case MUTABLE -> Containers.isEmptyArray(object) ? List.of() : null;
    };
  }

  private Layout computeLayout(Class<?> type) {
    Class<?> host = type.isHidden() ? type.getNestHost() : type;
    if (type.isArray()) {
      return new Layout(Category.MUTABLE);
    } else if (trustedCalls.containsAllMembers(host.getName())) {
      return new Layout(Category.ACCEPTED);
    } else if (isApplicationClass.test(host)) {
      return computeApplicationLayout(type);
    }
    return new Layout(classifyLibraryClass(type));
  }

  private Layout computeApplicationLayout(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    Class<?> current = type;
    for (;
        current.isHidden() || isApplicationClass.test(current);
        current = current.getSuperclass()) {
      for (Field field : Containers.listInstanceFields(current)) {
        if (isDeclaredConstant(field)
            || trustedCalls.containsMember(current.getName() + "." + field.getName())) {
          continue;
        }
        if (!Modifier.isFinal(field.getModifiers())) {
          return new Layout(Category.MUTABLE);
        } else if (!field.getType().isPrimitive()) {
          fields.add(field);
        }
      }
    }
    return classifyLibraryClass(current) == Category.ACCEPTED
        ? new Layout(Category.FINAL_FIELDS, fields)
        : new Layout(Category.MUTABLE);
  }

  public static boolean isDeclaredConstant(Field field) {
    return field.isAnnotationPresent(PulseConstant.class)
        || field.getDeclaringClass().isAnnotationPresent(PulseConstant.class);
  }

  private Category classifyLibraryClass(Class<?> type) {
    List<Entry.Kind> kinds =
        (type.isHidden()
                ? allowlist.findEntries(type.getNestHost().getName() + "$$Lambda")
                : allowlist.findEntries(type))
            .map(Entry::kind)
            .toList();
    if (kinds.contains(Entry.Kind.VALUE) || isPlainEnum(type)) {
      return Category.ACCEPTED;
    } else if (kinds.contains(Entry.Kind.CONTAINER)) {
      return Category.CONTAINER;
    }
    List<String> supertypes = listSupertypes(type).stream().map(Class::getName).toList();
    boolean isAccepted =
        supertypes.stream().anyMatch(trustedCalls::containsAllMembers)
            || (!isApplicationProxy(type)
                && (supertypes.stream().anyMatch(allowlist::containsClient)
                    || isUsableOnlyByDeclaredCalls(supertypes)));

    return isAccepted ? Category.ACCEPTED : Category.MUTABLE;
  }

  /**
   * Returns whether {@code type} is unchecked, but has a supertype of the application. A call
   * through that supertype passes no hook, whatever code it runs.
   */
  public boolean isApplicationProxy(Class<?> type) {
    return !isApplicationClass.test(type.isHidden() ? type.getNestHost() : type)
        && listSupertypes(type).stream().skip(1).anyMatch(isApplicationClass);
  }

  /** A declared method would be useless without its receiver. */
  private boolean isUsableOnlyByDeclaredCalls(List<String> supertypes) {
    return supertypes.stream().anyMatch(trustedCalls::containsAnyMember)
        && supertypes.stream()
            .filter(name -> !name.equals(AutoCloseable.class.getName()))
            .filter(name -> !name.equals(java.io.Closeable.class.getName()))
            .flatMap(allowlist::findEntries)
            .allMatch(entry -> entry.permittedMembers().isEmpty());
  }

  private static boolean isPlainEnum(Class<?> type) {
    return type.isEnum()
        ? type.getInterfaces().length == 0
        : type.getSuperclass() != null
            && type.getSuperclass().isEnum()
            && isPlainEnum(type.getSuperclass());
  }

  /** Includes {@code type}, but not Object. */
  static List<Class<?>> listSupertypes(Class<?> type) {
    Set<Class<?>> types = new LinkedHashSet<>(List.of(type));
    Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
        .forEach(supertype -> types.addAll(listSupertypes(supertype)));
    types.remove(Object.class);

    return List.copyOf(types);
  }
}
