package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.type.TypeFactory;

/**
 * Compares a value with the result of decoding its encoding. Classes of the application are
 * compared field by field, because their {@code equals} may be absent or may test only an id. The
 * classes of collections, numbers and texts may differ, as may the order of a set or map whose
 * declared type has no order. One instance serves one value.
 */
final class ValueComparator {
  private record ComparedField(Field field, JavaType type) {}

  private static final JavaType UNKNOWN_TYPE = TypeFactory.unknownType();

  private static final ClassValue<List<ComparedField>> COMPARED_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<ComparedField> computeValue(Class<?> type) {
          if (isJdkClass(type)) {
            return List.of();
          }
          JavaType javaType = CanonicalJson.MAPPER.constructType(type);
          List<String> ignoredNames = TypeInspector.listUnencodedNames(javaType);
          return Stream.<Class<?>>iterate(type, owner -> !isJdkClass(owner), Class::getSuperclass)
              .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
              .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
              .filter(field -> !field.isSynthetic() && !field.isAnnotationPresent(JsonIgnore.class))
              .filter(field -> !ignoredNames.contains(field.getName()) && field.trySetAccessible())
              .map(field -> new ComparedField(field, resolveFieldType(field, javaType)))
              .toList();
        }
      };

  private final Consumer<Class<?>> classListener;
  private @Nullable Set<Object> sequencedCollections;
  private boolean checksOrder;

  /** {@code classListener} receives the class of each object that is compared by its fields. */
  ValueComparator(Consumer<Class<?>> classListener) {
    this.classListener = classListener;
  }

  /**
   * Returns, by identity, the sets and maps compared so far whose declared type has an encounter
   * order, or null if there is none.
   */
  @Nullable Set<Object> getSequencedCollections() {
    return sequencedCollections;
  }

  /** Returns the path of a difference, such as {@code .lines[].price}, or null if there is none. */
  @Nullable String findDifference(
      @Nullable Object written, @Nullable Object read, JavaType declaredType) {
    if (written == null || read == null) {
      return reportUnless(isAbsent(written) && isAbsent(read));
    }
    JavaType content = requireNonNullElse(declaredType.getContentType(), UNKNOWN_TYPE);
    return switch (written) {
      case CharSequence _, Character _ -> reportUnless(written.toString().equals(read.toString()));
      case Enum<?> _ -> reportUnless(written.equals(read));
      case Number number when isJdkClass(number.getClass()) ->
          reportUnless(
              number.equals(read)
                  || (read instanceof Number && number.toString().equals(read.toString())));
      case JsonNode _ ->
          reportUnless(
              read instanceof JsonNode
                  && Arrays.equals(
                      CanonicalJson.MAPPER.writeValueAsBytes(written),
                      CanonicalJson.MAPPER.writeValueAsBytes(read)));
      case Optional<?> optional when read instanceof Optional<?> other ->
          findDifference(optional.orElse(null), other.orElse(null), content);
      case AtomicReference<?> reference when read instanceof AtomicReference<?> other ->
          findDifference(reference.get(), other.get(), content);
      case Set<?> set when read instanceof Collection<?> other ->
          (set instanceof SortedSet<?> && other instanceof SortedSet<?>)
                  || recordIfSequenced(set, declaredType)
              ? compareInOrder(set, other, content)
              : compareUnordered(set, other, element -> element, content);
      case Collection<?> elements when read instanceof Collection<?> other ->
          compareInOrder(elements, other, content);
      case Map<?, ?> map when read instanceof Map<?, ?> other ->
          (map instanceof SortedMap<?, ?> && other instanceof SortedMap<?, ?>)
                  || recordIfSequenced(map, declaredType)
              ? compareInOrder(map.entrySet(), other.entrySet(), declaredType)
              : this.<Map.Entry<?, ?>>compareUnordered(
                  map.entrySet(), other.entrySet(), Map.Entry::getKey, declaredType);
      case Map.Entry<?, ?> entry when read instanceof Map.Entry<?, ?> other ->
          findDifference(entry.getKey(), other.getKey(), UNKNOWN_TYPE) != null
              ? ".key"
              : findDifference(entry.getValue(), other.getValue(), content);
      case Object[] elements when read instanceof Object[] other ->
          compareInOrder(Arrays.asList(elements), Arrays.asList(other), content);
      // These have no equals, or one that resolves host names.
      case URL _, Pattern _, AtomicBoolean _ ->
          reportUnless(written.toString().equals(read.toString()));
      default ->
          isJdkClass(written.getClass())
              ? reportUnless(Objects.deepEquals(written, read))
              : compareFields(written, read, declaredType);
    };
  }

  /** Makes later comparisons test the order of {@link #getSequencedCollections}. */
  void enableOrderChecks() {
    checksOrder = true;
  }

  /** Returns whether to compare the order of {@code collection}, a set or a map. */
  private boolean recordIfSequenced(Object collection, JavaType declaredType) {
    if (!declaredType.isTypeOrSubTypeOf(SequencedCollection.class)
        && !declaredType.isTypeOrSubTypeOf(SequencedMap.class)) {
      return false;
    }
    if (sequencedCollections == null) {
      sequencedCollections = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    sequencedCollections.add(collection);
    return checksOrder;
  }

  private @Nullable String compareFields(Object written, Object read, JavaType declaredType) {
    if (written.getClass() != read.getClass()) {
      return "";
    }
    classListener.accept(written.getClass());
    boolean isGeneric = declaredType.hasGenericTypes() && declaredType.hasRawClass(read.getClass());
    for (ComparedField compared : COMPARED_FIELDS.get(written.getClass())) {
      Field field = compared.field();
      JavaType type = isGeneric ? resolveFieldType(field, declaredType) : compared.type();
      try {
        String path = findDifference(field.get(written), field.get(read), type);
        if (path != null) {
          return "." + field.getName() + path;
        }
      } catch (IllegalAccessException e) {
        throw new LinkageError(field + " is not accessible", e);
      }
    }
    return null;
  }

  private static JavaType resolveFieldType(Field field, JavaType ownerType) {
    return CanonicalJson.MAPPER
        .getTypeFactory()
        .resolveMemberType(
            field.getGenericType(),
            ownerType.findSuperType(field.getDeclaringClass()).getBindings());
  }

  private @Nullable String compareInOrder(
      Collection<?> written, Collection<?> read, JavaType elementType) {
    if (written.size() != read.size()) {
      return "";
    }
    Iterator<?> others = read.iterator();
    for (Object element : written) {
      String path = findDifference(element, others.next(), elementType);
      if (path != null) {
        return "[]" + path;
      }
    }
    return null;
  }

  /** Pairs the elements whose keys are equal, and searches for the counterparts of the others. */
  private <E> @Nullable String compareUnordered(
      Collection<? extends E> written,
      Collection<? extends E> read,
      Function<E, ?> keyFunction,
      JavaType elementType) {
    if (written.size() != read.size()) {
      return "";
    }
    Map<Object, E> unpaired = LinkedHashMap.newLinkedHashMap(read.size());
    read.forEach(element -> unpaired.put(keyFunction.apply(element), element));
    for (E element : written) {
      Object key = keyFunction.apply(element);
      String path =
          unpaired.containsKey(key)
              ? findDifference(element, unpaired.remove(key), elementType)
              : reportUnless(removeCounterpart(element, unpaired.values().iterator(), elementType));
      if (path != null) {
        return "[]" + path;
      }
    }
    return null;
  }

  private boolean removeCounterpart(
      @Nullable Object element, Iterator<?> candidates, JavaType elementType) {
    while (candidates.hasNext()) {
      if (findDifference(element, candidates.next(), elementType) == null) {
        candidates.remove();
        return true;
      }
    }
    return false;
  }

  private static boolean isAbsent(@Nullable Object value) {
    return value == null
        || (value instanceof JsonNode node && node.isNull())
        || List.of(
                Optional.empty(), OptionalInt.empty(), OptionalLong.empty(), OptionalDouble.empty())
            .contains(value);
  }

  private static boolean isJdkClass(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
  }

  private static @Nullable String reportUnless(boolean isEqual) {
    return isEqual ? null : "";
  }
}
