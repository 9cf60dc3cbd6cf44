package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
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
import tools.jackson.databind.JsonNode;

/**
 * Compares a value with the result of decoding its encoding. Classes of the application are
 * compared field by field, because their {@code equals} may be absent or may test only an id. The
 * classes of collections, numbers and texts may differ, as may the order of sets and maps.
 */
final class ValueComparator {
  private static final ClassValue<List<Field>> COMPARED_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          if (isJdkClass(type)) {
            return List.of();
          }
          List<String> ignoredNames =
              TypeInspector.listDroppedNames(CanonicalJson.MAPPER.constructType(type));
          return Stream.<Class<?>>iterate(type, owner -> !isJdkClass(owner), Class::getSuperclass)
              .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
              .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
              .filter(field -> !field.isSynthetic() && !field.isAnnotationPresent(JsonIgnore.class))
              .filter(field -> !ignoredNames.contains(field.getName()) && field.trySetAccessible())
              .toList();
        }
      };

  private final Consumer<Class<?>> classListener;

  /** {@code classListener} receives the class of each object that is compared by its fields. */
  ValueComparator(Consumer<Class<?>> classListener) {
    this.classListener = classListener;
  }

  /** Returns the path of a difference, such as {@code .lines[].price}, or null if there is none. */
  @Nullable String findDifference(@Nullable Object written, @Nullable Object read) {
    if (written == null || read == null) {
      return reportUnless(isAbsent(written) && isAbsent(read));
    }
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
          findDifference(optional.orElse(null), other.orElse(null));
      case AtomicReference<?> reference when read instanceof AtomicReference<?> other ->
          findDifference(reference.get(), other.get());
      case SortedSet<?> set when read instanceof SortedSet<?> other -> compareInOrder(set, other);
      case Set<?> set when read instanceof Collection<?> other ->
          compareUnordered(set, other, element -> element);
      case Collection<?> elements when read instanceof Collection<?> other ->
          compareInOrder(elements, other);
      case SortedMap<?, ?> map when read instanceof SortedMap<?, ?> other ->
          compareInOrder(map.entrySet(), other.entrySet());
      case Map<?, ?> map when read instanceof Map<?, ?> other ->
          this.<Map.Entry<?, ?>>compareUnordered(
              map.entrySet(), other.entrySet(), Map.Entry::getKey);
      case Map.Entry<?, ?> entry when read instanceof Map.Entry<?, ?> other ->
          findDifference(entry.getKey(), other.getKey()) != null
              ? ".key"
              : findDifference(entry.getValue(), other.getValue());
      case Object[] elements when read instanceof Object[] other ->
          compareInOrder(Arrays.asList(elements), Arrays.asList(other));
      // These have no equals, or one that resolves host names.
      case URL _, Pattern _, AtomicBoolean _ ->
          reportUnless(written.toString().equals(read.toString()));
      default ->
          isJdkClass(written.getClass())
              ? reportUnless(Objects.deepEquals(written, read))
              : compareFields(written, read);
    };
  }

  private @Nullable String compareFields(Object written, Object read) {
    if (written.getClass() != read.getClass()) {
      return "";
    }
    classListener.accept(written.getClass());
    for (Field field : COMPARED_FIELDS.get(written.getClass())) {
      try {
        String path = findDifference(field.get(written), field.get(read));
        if (path != null) {
          return "." + field.getName() + path;
        }
      } catch (IllegalAccessException e) {
        throw new LinkageError(field + " is not accessible", e);
      }
    }
    return null;
  }

  private @Nullable String compareInOrder(Collection<?> written, Collection<?> read) {
    if (written.size() != read.size()) {
      return "";
    }
    Iterator<?> others = read.iterator();
    for (Object element : written) {
      String path = findDifference(element, others.next());
      if (path != null) {
        return "[]" + path;
      }
    }
    return null;
  }

  /** Pairs the elements whose keys are equal, and searches for the counterparts of the others. */
  private <E> @Nullable String compareUnordered(
      Collection<? extends E> written, Collection<? extends E> read, Function<E, ?> keyFunction) {
    if (written.size() != read.size()) {
      return "";
    }
    Map<Object, E> unpaired = LinkedHashMap.newLinkedHashMap(read.size());
    read.forEach(element -> unpaired.put(keyFunction.apply(element), element));
    for (E element : written) {
      Object key = keyFunction.apply(element);
      String path =
          unpaired.containsKey(key)
              ? findDifference(element, unpaired.remove(key))
              : reportUnless(removeCounterpart(element, unpaired.values().iterator()));
      if (path != null) {
        return "[]" + path;
      }
    }
    return null;
  }

  private boolean removeCounterpart(@Nullable Object element, Iterator<?> candidates) {
    while (candidates.hasNext()) {
      if (findDifference(element, candidates.next()) == null) {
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
