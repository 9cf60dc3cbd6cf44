package dev.pulsecache.spring;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Stack;
import java.util.Vector;
import java.util.WeakHashMap;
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
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.SpringProxy;
import org.springframework.aop.TargetSource;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.target.HotSwappableTargetSource;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.util.ReflectionUtils;

/**
 * Reads the values that one object of a {@link StateSnapshot} refers to. Takes no monitor, since
 * the calling application code may hold another. Thread-safe.
 */
final class StateReader {
  /** Enters arrays, collections, atomics, data containers and the application's objects. */
  static final StateReader APPLICATION = new StateReader(false);

  /** Also enters the objects of the JDK and of libraries, except {@link VerifiedClasses}. */
  static final StateReader LIBRARIES = new StateReader(true);

  /** A collection of any other library may be remote or lazy. */
  private static final Pattern LOCAL_COLLECTION_CLASS =
      Pattern.compile(
          "(java\\.util|org\\.springframework\\.util|com\\.google\\.(common\\.collect|gson\\.internal))\\.");

  private static final Pattern IMMUTABLE_COLLECTION_CLASS =
      Pattern.compile(
          "java\\.util\\.(ImmutableCollections|Collections\\$(Empty|Singleton))"
              + "|com\\.google\\.common\\.collect\\.\\w*Immutable");

  /** These create their entries in each iteration. */
  private static final Pattern COPYING_ENTRY_SET_CLASS =
      Pattern.compile("java\\.util\\.(concurrent\\.\\w+|Enum|IdentityHash)Map\\$EntrySet(View)?");

  /** Any other entry may be a part of its map. */
  private static final List<Class<?>> IMMUTABLE_ENTRY_CLASSES =
      List.of(Map.entry(0, 0).getClass(), AbstractMap.SimpleImmutableEntry.class);

  /** These classes of libraries hold only data, so their fields are compared too. */
  private static final Pattern CONTAINER_CLASS =
      Pattern.compile(
          "com\\.google\\.(common\\.(base\\.(Stopwatch|Suppliers\\$(NonSerializable)?MemoizingSupplier)"
              + "|collect\\.|util\\.concurrent\\.Atomic)"
              + "|gson\\.Json(Array|Object))"
              + "|(com\\.fasterxml|tools)\\.jackson\\.databind\\.node\\."
              + "|org\\.hibernate\\.collection\\.spi\\.Persistent\\w+$"
              + "|org\\.springframework\\.data\\.domain\\.(Chunk|PageImpl|SliceImpl)$"
              + "|io\\.micrometer\\.core\\.instrument\\.Timer\\$Sample"
              + "|org\\.apache\\.commons\\.lang3\\.(mutable\\.|time\\.StopWatch|tuple\\.)");

  /** {@code isPartial} tells that the object has further state, which this reader cannot see. */
  record Content(List<@Nullable Object> values, boolean isMutable, boolean isPartial) {}

  private record Layout(
      List<Field> fields, boolean isCollection, boolean isMutable, boolean isPartial) {
    static final Layout EMPTY = new Layout(List.of(), false, false, false);
    static final Layout UNREADABLE = new Layout(List.of(), false, false, true);
  }

  private final boolean entersLibraries;

  /** Spares each new snapshot the traversal of a large collection that leads to nothing mutable. */
  private final Cache<Object, Content> summariesByCollection =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private final ClassValue<Layout> layouts =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return createLayout(type);
        }
      };

  private StateReader(boolean entersLibraries) {
    this.entersLibraries = entersLibraries;
  }

  /**
   * Truncates content that exceeds the limits of a snapshot. Throws if another thread modifies a
   * collection meanwhile.
   */
  Content readContent(Object object) {
    return readContent(object, /* usesSummary= */ true);
  }

  Content readContent(Object object, boolean usesSummary) {
    if (object instanceof SpringProxy) {
      return readProxyTarget(object);
    } else if (Proxy.isProxyClass(object.getClass())) {
      return createConstant(Proxy.getInvocationHandler(object));
    } else if (object instanceof Optional<?> optional) {
      return createConstant(optional.orElse(null));
    }
    Object computedMap = CollectionViews.findComputedMap(object);
    if (computedMap != null) {
      return createConstant(computedMap);
    }
    List<@Nullable Object> values = new ArrayList<>();
    Collection<?> cells = findCells(object);
    if (cells != null) {
      boolean isMutable = !IMMUTABLE_ENTRY_CLASSES.contains(object.getClass());
      values.add(isMutable ? ContentVersions.getVersion(object) : null);
      values.addAll(cells);
      return new Content(values, isMutable, false);
    }
    Layout layout = layouts.get(object.getClass());
    if (!layout.isCollection && !layout.fields.isEmpty() && hasObservedFields(object)) {
      return readUnobservedFields(object, layout);
    }
    Content summary =
        usesSummary && layout.isCollection && !layout.isMutable
            ? summariesByCollection.getIfPresent(object)
            : null;
    if (summary != null) {
      return summary;
    } else if (layout.isMutable) {
      values.add(ContentVersions.getVersion(object));
    }
    for (Field field : layout.fields) {
      Object value = ReflectionUtils.getField(field, object);
      values.add(isView(field, value) ? null : value);
    }
    if (layout.isCollection) {
      addElements(
          object,
          values,
          layout.isMutable ? StateSnapshot.MAX_MUTABLE_PART_COUNT : StateSnapshot.MAX_PART_COUNT);
    }
    return new Content(values, layout.isMutable, layout.isPartial);
  }

  /** Replaces the content of an immutable {@code collection} by the traits of its snapshot. */
  Content summarizeCollection(Object collection, StateSnapshot snapshot) {
    var summary =
        new Content(Arrays.asList(snapshot.hasLong() ? 0L : null), false, snapshot.isPartial());
    summariesByCollection.put(collection, summary);
    return summary;
  }

  boolean hasSummary(Object object) {
    return (object instanceof Collection || object instanceof Map)
        && summariesByCollection.getIfPresent(object) != null;
  }

  /** Other target sources, such as those of scoped beans, look their bean up in each call. */
  private static Content readProxyTarget(Object proxy) {
    if (proxy instanceof Advised advised) {
      TargetSource source = advised.getTargetSource();
      boolean isLazy = source.getClass().getName().endsWith("$LazyDependencyTargetSource");
      if (isLazy || source instanceof HotSwappableTargetSource) {
        // getTarget() would create the bean, or take a monitor.
        Object target =
            new DirectFieldAccessor(source).getPropertyValue(isLazy ? "cachedTarget" : "target");
        return new Content(Collections.singletonList(target), !isLazy || target == null, false);
      }
    }
    return createConstant(AopProxyUtils.getSingletonTarget(proxy));
  }

  private static Content createConstant(@Nullable Object value) {
    return new Content(Collections.singletonList(value), false, false);
  }

  /** The reads of an owner's fields are recorded one by one, except those by libraries. */
  private static Content readUnobservedFields(Object owner, Layout layout) {
    List<@Nullable Object> values = new ArrayList<>();
    boolean isMutable = false;
    for (Field field : layout.fields) {
      if (Modifier.isPublic(field.getModifiers())
          || !ApplicationClasses.contains(field.getDeclaringClass())) {
        isMutable |= !isFinal(field);
        values.add(ReflectionUtils.getField(field, owner));
      }
    }
    return new Content(values, isMutable, layout.isPartial);
  }

  private static void addElements(Object object, List<@Nullable Object> values, int maxValueCount) {
    if (object instanceof Properties properties) { // Includes its defaults.
      for (String name : properties.stringPropertyNames()) {
        values.addAll(Arrays.asList(name, properties.getProperty(name)));
      }
    }
    if (object instanceof Map<?, ?> map) {
      addElements(map.keySet(), values, maxValueCount);
      addElements(map.values(), values, maxValueCount);
      return;
    }
    var iterator = ((Collection<?>) object).iterator();
    while (values.size() <= maxValueCount && iterator.hasNext()) {
      values.add(iterator.next());
    }
  }

  private Layout createLayout(Class<?> type) {
    Field delegate = findDelegateField(type);
    if (delegate != null && delegate.trySetAccessible()) {
      return new Layout(List.of(delegate), false, true, false);
    }
    boolean isImmutable = isImmutableContainer(type);
    if ((Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
        && !Modifier.isAbstract(type.getModifiers())
        && !CollectionViews.isComputedView(type)
        && LOCAL_COLLECTION_CLASS.matcher(type.getName()).lookingAt()) {
      return new Layout(List.of(), true, !isImmutable, false);
    }
    if (!ApplicationClasses.contains(type) && !isContainer(type)) {
      if (type == Object.class || type == Record.class || VerifiedClasses.contains(type)) {
        return Layout.EMPTY;
      } else if (!entersLibraries || mayTakeMonitor(type)) {
        return Layout.UNREADABLE;
      }
    }
    List<Field> declaredFields =
        Stream.of(type.getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .filter(field -> !ApplicationClasses.isGeneratedField(field.getName()))
            // The other fields of an immutable multimap or table hold its views and indexes.
            .filter(field -> !isImmutable || (isFinal(field) && !field.getType().isArray()))
            .toList();
    if (!declaredFields.stream().allMatch(StateReader::isReadable)) {
      return Layout.UNREADABLE;
    }
    Class<?> superclass = type.getSuperclass();
    Layout inherited =
        isImmutable && !isImmutableContainer(superclass) ? Layout.EMPTY : layouts.get(superclass);
    return new Layout(
        Stream.concat(inherited.fields.stream(), declaredFields.stream()).toList(),
        inherited.isCollection,
        inherited.isMutable || !declaredFields.stream().allMatch(StateReader::isFinal),
        inherited.isPartial);
  }

  /** Reading the elements of a library's subclass of a collection may run any of its overrides. */
  private boolean mayTakeMonitor(Class<?> type) {
    return type == StringBuffer.class
        || (layouts.get(type.getSuperclass()).isCollection
            && Stream.of(type.getDeclaredMethods())
                .anyMatch(method -> Modifier.isPublic(method.getModifiers())));
  }

  private static boolean isImmutableContainer(Class<?> type) {
    return IMMUTABLE_COLLECTION_CLASS.matcher(type.getName()).lookingAt();
  }

  /** The agent opens java.util.concurrent only for {@link CollectionViews}. */
  private static boolean isReadable(Field field) {
    return !field.getDeclaringClass().getPackageName().equals("java.util.concurrent")
        && field.trySetAccessible();
  }

  private static boolean isFinal(Field field) {
    return Modifier.isFinal(field.getModifiers());
  }

  /** Returns the field through which the content of {@code type} is read without its monitor. */
  private static @Nullable Field findDelegateField(Class<?> type) {
    if (type == Vector.class || type == Stack.class) {
      return ReflectionUtils.findField(type, "elementData");
    } else if (type == WeakHashMap.class) {
      return ReflectionUtils.findField(type, "table"); // Its iterators remove stale entries.
    } else if (COPYING_ENTRY_SET_CLASS.matcher(type.getName()).matches()) {
      return CollectionViews.findSourceField(type);
    }
    return type.getName().startsWith("com.google.common.collect.Synchronized$")
        ? ReflectionUtils.findField(type, "delegate")
        : JdkCollections.findDelegateField(type);
  }

  private static boolean hasObservedFields(Object object) {
    return SharedFields.isOwner(object) && ApplicationClasses.contains(object.getClass());
  }

  private static boolean isContainer(Class<?> type) {
    return CONTAINER_CLASS.matcher(type.getName()).lookingAt();
  }

  /** Matches a container's lazily created view of itself. A final field may hold another's view. */
  private static boolean isView(Field field, @Nullable Object value) {
    return (value instanceof Collection || value instanceof Map)
        && !isFinal(field)
        && isContainer(field.getDeclaringClass())
        && value.getClass().isMemberClass()
        && !Modifier.isStatic(value.getClass().getModifiers());
  }

  /** Returns the content of an array or of a mutable holder of the JDK, or else null. */
  @SuppressWarnings("JavaUtilDate") // Applications use it.
  private static @Nullable Collection<?> findCells(Object object) {
    if (object.getClass().isArray()) {
      int length = Array.getLength(object);
      return length == 0 ? null : listCells(length, index -> Array.get(object, index));
    }
    return switch (object) {
      case AtomicReference<?> cell -> Collections.singleton(cell.get());
      case Map.Entry<?, ?> entry when entry.getClass().getNestHost() == WeakHashMap.class ->
          Arrays.asList(
              entry.getKey(),
              entry.getValue(),
              new DirectFieldAccessor(entry).getPropertyValue("next"));
      case Reference<?> cell -> Collections.singleton(cell.get());
      case AtomicMarkableReference<?> cell -> Arrays.asList(cell.getReference(), cell.isMarked());
      case AtomicStampedReference<?> cell -> Arrays.asList(cell.getReference(), cell.getStamp());
      case AtomicReferenceArray<?> cells -> listCells(cells.length(), cells::get);
      case AtomicIntegerArray cells -> listCells(cells.length(), cells::get);
      case AtomicLongArray cells -> listCells(cells.length(), cells::get);
      case AtomicLong _, LongAdder _, LongAccumulator _ -> List.of(((Number) object).longValue());
      case Map.Entry<?, ?> entry when KeyEncoder.isJdkClass(entry.getClass()) ->
          Arrays.asList(entry.getKey(), entry.getValue());
      case Date date -> List.of(date.getTime());
      case AtomicBoolean _,
          AtomicInteger _,
          DoubleAdder _,
          DoubleAccumulator _,
          BitSet _,
          StringBuilder _ ->
          List.of(object.toString());
      default -> null;
    };
  }

  /** One part beyond the limit makes the snapshot incomplete. */
  private static List<?> listCells(int length, IntFunction<?> getter) {
    return IntStream.range(0, Math.min(length, StateSnapshot.MAX_MUTABLE_PART_COUNT + 1))
        .mapToObj(getter)
        .toList();
  }
}
