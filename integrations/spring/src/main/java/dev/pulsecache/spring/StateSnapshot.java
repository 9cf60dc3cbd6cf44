package dev.pulsecache.spring;

import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.Stack;
import java.util.Vector;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicMarkableReference;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.SpringProxy;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * The value of a {@link SharedField}, with everything that is reachable from it through arrays,
 * collections, atomics, data containers and the application's objects. The other objects of
 * libraries count by identity, and so do beans except for their public fields. Immutable once
 * constructed.
 */
final class StateSnapshot {
  /** Every hit compares mutable content, so this bounds its cost. */
  static final int MAX_MUTABLE_PART_COUNT = 20_000;

  private static final int MAX_PART_COUNT = 2_000_000;
  private static final Object NULL = new Object();

  /** A collection of any other library may be remote or lazy. */
  private static final Pattern LOCAL_COLLECTION_CLASS =
      Pattern.compile(
          "(java\\.util|org\\.springframework\\.util|com\\.google\\.(common\\.collect|gson\\.internal))\\.");

  private static final Pattern IMMUTABLE_COLLECTION_CLASS =
      Pattern.compile(
          "java\\.util\\.(ImmutableCollections|Collections\\$(Empty|Singleton))"
              + "|com\\.google\\.common\\.collect\\.\\w*Immutable");

  /** These classes of libraries hold only data, so their fields are compared too. */
  private static final Pattern CONTAINER_CLASS =
      Pattern.compile(
          "com\\.google\\.(common\\.(base\\.(Stopwatch|Suppliers\\$(NonSerializable)?MemoizingSupplier)"
              + "|collect\\.(?!\\w*Immutable)|util\\.concurrent\\.Atomic)"
              + "|gson\\.Json(Array|Object))"
              + "|(com\\.fasterxml|tools)\\.jackson\\.databind\\.node\\."
              + "|org\\.apache\\.commons\\.lang3\\.(mutable\\.|time\\.StopWatch|tuple\\.)");

  /** {@code fields} are the instance fields that the application or a container declares. */
  private record Layout(List<Field> fields, boolean isCollection, boolean isMutable) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          Field delegate = findDelegateField(type);
          if (delegate != null && delegate.trySetAccessible()) {
            return new Layout(List.of(delegate), false, true);
          }
          boolean isCollection =
              (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
                  && !Modifier.isAbstract(type.getModifiers())
                  && LOCAL_COLLECTION_CLASS.matcher(type.getName()).lookingAt();
          if (isCollection || !hasComparedFields(type)) {
            return new Layout(
                List.of(),
                isCollection,
                isCollection && !IMMUTABLE_COLLECTION_CLASS.matcher(type.getName()).lookingAt());
          }
          Layout inherited = get(type.getSuperclass());
          List<Field> fields =
              Stream.concat(
                      inherited.fields.stream(),
                      KeyEncoder.FIELDS.get(type).stream()
                          .filter(field -> hasComparedFields(field.getDeclaringClass()))
                          .filter(field -> !ApplicationClasses.isGeneratedField(field.getName())))
                  .distinct()
                  .toList();
          return new Layout(
              fields,
              inherited.isCollection,
              inherited.isMutable
                  || fields.stream().anyMatch(field -> !Modifier.isFinal(field.getModifiers())));
        }
      };

  /** Empty unless the content is mutable and complete. */
  private final ArrayList<Object> parts = new ArrayList<>();

  private final Object root;
  private boolean isMutable;
  private boolean hasLong;
  private boolean isComplete = true;

  /**
   * Throws if another thread modifies a collection meanwhile. Takes no monitor, since the calling
   * application code may hold another.
   */
  StateSnapshot(@Nullable Object value) {
    root = toPart(value);
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>(4));
    Deque<Object> pending = new ArrayDeque<>(4);
    addPart(value, pending);
    while (isComplete && !pending.isEmpty()) {
      Object object = pending.pop();
      if (visited.add(object)) {
        boolean hasMutableContent = addContent(object, pending);
        // Also separates the content of two objects.
        parts.add(hasMutableContent ? ContentVersions.getVersion(object) : NULL);
      }
    }
    if (!isMutable || !isComplete) {
      parts.clear();
      parts.trimToSize();
    }
  }

  /** Returns whether the content can change without a write to the field. */
  boolean isMutable() {
    return isMutable;
  }

  /** Returns whether a part can be an earlier result of {@link System#nanoTime}. */
  boolean hasLong() {
    return hasLong;
  }

  /** Returns false if the content is too large to compare. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns whether one of {@code objects} is the value, or a part of its mutable content. */
  boolean containsAny(Set<Object> objects) {
    return Stream.concat(Stream.of(root), parts.stream())
        .anyMatch(part -> part instanceof Identity identity && objects.contains(identity.value()));
  }

  boolean matches(@Nullable Object value) {
    return root.equals(toPart(value))
        && (parts.isEmpty() || parts.equals(new StateSnapshot(value).parts));
  }

  /** Returns the field through which the content of {@code type} is read without its monitor. */
  private static @Nullable Field findDelegateField(Class<?> type) {
    if (type == Vector.class || type == Stack.class) {
      return ReflectionUtils.findField(type, "elementData");
    }
    return type.getName().startsWith("com.google.common.collect.Synchronized$")
        ? ReflectionUtils.findField(type, "delegate")
        : JdkCollections.findDelegateField(type);
  }

  private static boolean hasObservedFields(Object object) {
    return SharedFields.isOwner(object) && !isContainer(object.getClass());
  }

  private static boolean isContainer(Class<?> type) {
    return CONTAINER_CLASS.matcher(type.getName()).lookingAt();
  }

  private static boolean hasComparedFields(Class<?> type) {
    return ApplicationClasses.contains(type) || isContainer(type);
  }

  /** Matches a container's view of itself, which creates new elements in each iteration. */
  private static boolean isView(Field field, @Nullable Object value) {
    return (value instanceof Collection || value instanceof Map)
        && isContainer(field.getDeclaringClass())
        && value.getClass().isMemberClass()
        && !Modifier.isStatic(value.getClass().getModifiers());
  }

  private static Object toPart(@Nullable Object value) {
    if (value == null) {
      return NULL;
    }
    return value instanceof String || ClassUtils.isPrimitiveWrapper(value.getClass())
        ? value
        : new Identity(value);
  }

  private void addPart(@Nullable Object value, Deque<Object> pending) {
    Object part = toPart(value);
    parts.add(part);
    hasLong |= value instanceof Long;
    isComplete &= parts.size() <= (isMutable ? MAX_MUTABLE_PART_COUNT : MAX_PART_COUNT);
    if (value != null && part instanceof Identity) {
      pending.push(value);
    }
  }

  private void addParts(Iterable<?> values, Deque<Object> pending) {
    for (var iterator = values.iterator(); isComplete && iterator.hasNext(); ) {
      addPart(iterator.next(), pending);
    }
  }

  /** Returns whether {@code object} needs a version. */
  private boolean addContent(Object object, Deque<Object> pending) {
    if (object instanceof SpringProxy) {
      addPart(AopProxyUtils.getSingletonTarget(object), pending);
      return false;
    } else if (object instanceof Optional<?> optional) {
      addPart(optional.orElse(null), pending);
      return false;
    } else if (object instanceof Map.Entry<?, ?> entry && KeyEncoder.isJdkClass(entry.getClass())) {
      isMutable |= entry instanceof AbstractMap.SimpleEntry;
      addParts(Arrays.asList(entry.getKey(), entry.getValue()), pending);
      return entry instanceof AbstractMap.SimpleEntry;
    } else if (object instanceof StringBuffer) {
      isComplete = false; // Each of its methods takes its monitor.
      return false;
    }
    Iterable<?> cells = findCells(object);
    if (cells != null) {
      isMutable = true;
      addParts(cells, pending);
      return true;
    }
    Layout layout = LAYOUTS.get(object.getClass());
    if (!layout.isCollection && (layout.fields.isEmpty() || hasObservedFields(object))) {
      // The reads of an owner's fields are recorded one by one, except Jackson's and SpEL's.
      for (Field field : layout.fields) {
        if (Modifier.isPublic(field.getModifiers())) {
          isMutable |= !Modifier.isFinal(field.getModifiers());
          addPart(ReflectionUtils.getField(field, object), pending);
        }
      }
      return false;
    }
    isMutable |= layout.isMutable;
    for (Field field : layout.fields) {
      Object value = ReflectionUtils.getField(field, object);
      addPart(isView(field, value) ? null : value, pending);
    }
    if (layout.isCollection && object instanceof Properties properties) { // Includes its defaults.
      for (String name : properties.stringPropertyNames()) {
        addParts(Arrays.asList(name, properties.getProperty(name)), pending);
      }
    }
    if (layout.isCollection && object instanceof Map<?, ?> map) {
      addParts(map.keySet(), pending);
      addParts(map.values(), pending);
    } else if (layout.isCollection) {
      addParts((Collection<?>) object, pending);
    }
    return layout.isMutable;
  }

  /** Returns the content of an array or of a mutable holder of the JDK, or else null. */
  @SuppressWarnings("JavaUtilDate") // Applications use it.
  private static @Nullable Iterable<?> findCells(Object object) {
    if (object.getClass().isArray()) {
      int length = Array.getLength(object);
      // One part beyond the limit makes the snapshot incomplete.
      return length == 0
          ? null
          : IntStream.range(0, Math.min(length, MAX_MUTABLE_PART_COUNT + 1))
              .mapToObj(index -> Array.get(object, index))
              .toList();
    }
    return switch (object) {
      case AtomicReference<?> cell -> Collections.singleton(cell.get());
      case Reference<?> cell -> Collections.singleton(cell.get());
      case AtomicMarkableReference<?> cell -> Arrays.asList(cell.getReference(), cell.isMarked());
      case AtomicStampedReference<?> cell -> Arrays.asList(cell.getReference(), cell.getStamp());
      case AtomicReferenceArray<?> cells ->
          IntStream.range(0, cells.length()).mapToObj(cells::get).toList();
      case AtomicLong _, LongAdder _, LongAccumulator _ -> List.of(((Number) object).longValue());
      case Date date -> List.of(date.getTime());
      case AtomicBoolean _,
          AtomicInteger _,
          DoubleAdder _,
          DoubleAccumulator _,
          AtomicIntegerArray _,
          AtomicLongArray _,
          BitSet _,
          StringBuilder _ ->
          List.of(object.toString());
      default -> null;
    };
  }
}
