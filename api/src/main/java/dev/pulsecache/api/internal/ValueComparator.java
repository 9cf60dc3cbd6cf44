package dev.pulsecache.api.internal;

import static dev.pulsecache.api.internal.ComparedField.isJdkClass;
import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.net.URL;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.type.TypeFactory;

/**
 * Compares a value with the result of decoding its encoding. Classes of the application are
 * compared field by field, because their {@code equals} may be absent or may test only an id. The
 * classes of collections and texts may differ, as may the order of a set or map whose declared type
 * has no order. One instance serves one value.
 */
final class ValueComparator {
  /** A declared type, and the JSON names that an annotation omits from the objects in it. */
  private record Declaration(JavaType type, Set<String> ignoredNames) {
    static final Declaration UNKNOWN = new Declaration(TypeFactory.unknownType(), Set.of());

    Declaration getContent() {
      JavaType content = TypeInspector.findContentType(type);
      return new Declaration(requireNonNullElse(content, UNKNOWN.type), ignoredNames);
    }
  }

  private record IdentityPair(Object written, Object read) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other instanceof IdentityPair pair && written == pair.written && read == pair.read;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(read);
    }
  }

  private final Consumer<Class<?>> classListener;

  /** The mutable objects that are equal or being compared, which ends a cycle. */
  private final Set<IdentityPair> visitedPairs = new HashSet<>();

  private @Nullable Set<Object> sequencedCollections;
  private boolean checksOrder;
  private boolean hasChangedOptionalField;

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

  /**
   * Returns whether a comparison has equated null with an empty {@code Optional} in a field of a
   * class. In a patch, one keeps a value and the other clears it. A record has no such choice:
   * Jackson passes an empty {@code Optional} for a missing component too.
   */
  boolean hasChangedOptionalField() {
    return hasChangedOptionalField;
  }

  /** Makes later comparisons test the order of {@link #getSequencedCollections}. */
  void enableOrderChecks() {
    checksOrder = true;
  }

  /** Returns the path of a difference, such as {@code .lines[].price}, or null if there is none. */
  @Nullable String findDifference(@Nullable Object written, @Nullable Object read, JavaType type) {
    return compareValues(written, read, new Declaration(type, Set.of()));
  }

  private @Nullable String compareValues(
      @Nullable Object written, @Nullable Object read, Declaration declaration) {
    if (written == null || read == null) {
      return reportUnless(isAbsent(written) && isAbsent(read));
    }
    if (declaration.type.isJavaLangObject() && !hasSameKind(written, read)) {
      return "";
    }
    return switch (written) {
      case CharSequence _, Character _ -> reportUnless(written.toString().equals(read.toString()));
      case Enum<?> _, BigDecimal _ -> reportUnless(written.equals(read));
      case Number number when isJdkClass(number.getClass()) ->
          reportUnless(
              number.equals(read)
                  || (number.getClass() == read.getClass()
                      && number.toString().equals(read.toString())));
      case JsonNode _ ->
          reportUnless(read instanceof JsonNode && formatJson(written).equals(formatJson(read)));
      case Optional<?> optional when read instanceof Optional<?> other ->
          optional.isPresent() == other.isPresent()
              ? compareValues(optional.orElse(null), other.orElse(null), declaration.getContent())
              : "";
      case AtomicReference<?> reference when read instanceof AtomicReference<?> other ->
          compareValues(reference.get(), other.get(), declaration.getContent());
      case Collection<?> _, Map<?, ?> _ -> compareContainers(written, read, declaration);
      case Map.Entry<?, ?> entry when read instanceof Map.Entry<?, ?> other ->
          compareValues(entry.getKey(), other.getKey(), Declaration.UNKNOWN) != null
              ? ".key"
              : compareValues(entry.getValue(), other.getValue(), declaration.getContent());
      case Object[] elements when read instanceof Object[] other ->
          compareInOrder(Arrays.asList(elements), Arrays.asList(other), declaration.getContent());
      case Calendar calendar when read instanceof Calendar other ->
          reportUnless(
              calendar.compareTo(other) == 0
                  && calendar.getTimeZone().hasSameRules(other.getTimeZone()));
      // These have no equals, or one that resolves host names.
      case URL _, Pattern _, AtomicBoolean _ ->
          reportUnless(written.toString().equals(read.toString()));
      default ->
          isJdkClass(written.getClass())
              ? reportUnless(Objects.deepEquals(written, read))
              : compareFields(written, read, declaration);
    };
  }

  /** Where no declaration selects a class, a text or a set must not come back as another kind. */
  private static boolean hasSameKind(Object written, Object read) {
    return written instanceof String == read instanceof String
        && written instanceof Set == read instanceof Set;
  }

  private @Nullable String compareContainers(Object written, Object read, Declaration declaration) {
    Class<?> writtenOrder = findComparatorClass(written);
    Class<?> readOrder = findComparatorClass(read);
    boolean isSorted = writtenOrder != null && readOrder != null;
    if (isSorted && writtenOrder != readOrder) {
      return ".comparator()";
    }
    String path =
        switch (written) {
          case Set<?> set when read instanceof Collection<?> other ->
              recordIfSequenced(set, declaration.type) || isSorted
                  ? compareInOrder(set, other, declaration.getContent())
                  : compareUnordered(set, other, element -> element, declaration.getContent());
          case Collection<?> elements when read instanceof Collection<?> other ->
              compareInOrder(elements, other, declaration.getContent());
          case Map<?, ?> map when read instanceof Map<?, ?> other ->
              recordIfSequenced(map, declaration.type) || isSorted
                  ? compareInOrder(map.entrySet(), other.entrySet(), declaration)
                  : this.<Map.Entry<?, ?>>compareUnordered(
                      map.entrySet(), other.entrySet(), Map.Entry::getKey, declaration);
          default -> "";
        };
    // JSON has only the elements of the application's own collection class, and not its fields.
    return path == null && written.getClass() == read.getClass() && !isJdkClass(read.getClass())
        ? compareFields(written, read, declaration)
        : path;
  }

  /** Returns null unless {@code container} orders its elements itself. */
  private static @Nullable Class<?> findComparatorClass(Object container) {
    Comparator<?> comparator;
    switch (container) {
      case SortedSet<?> set -> comparator = set.comparator();
      case SortedMap<?, ?> map -> comparator = map.comparator();
      case PriorityQueue<?> queue -> comparator = queue.comparator();
      default -> {
        return null;
      }
    }
    return (comparator == null ? Comparator.naturalOrder() : comparator).getClass();
  }

  /** Returns whether to compare the order of {@code collection}, a set or a map. */
  private boolean recordIfSequenced(Object collection, JavaType declaredType) {
    if (!GetterOrder.isSequenced(declaredType)) {
      return false;
    }
    if (sequencedCollections == null) {
      sequencedCollections = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    sequencedCollections.add(collection);
    return checksOrder;
  }

  private @Nullable String compareFields(Object written, Object read, Declaration declaration) {
    if (written.getClass() != read.getClass()
        || (Singletons.isSingleton(written) && !written.equals(read))) {
      return "";
    }
    if (!(written instanceof Record) && !visitedPairs.add(new IdentityPair(written, read))) {
      return null;
    }
    classListener.accept(written.getClass());
    JavaType ownerType = declaration.type;
    boolean isGeneric = ownerType.hasGenericTypes() && ownerType.hasRawClass(read.getClass());
    for (ComparedField field : ComparedField.listFields(written.getClass())) {
      if (!declaration.ignoredNames.contains(field.jsonName())) {
        JavaType type =
            isGeneric ? ComparedField.resolveType(field.field(), ownerType) : field.type();
        Object writtenField = field.getValue(written);
        Object readField = field.getValue(read);
        String path =
            compareValues(writtenField, readField, new Declaration(type, field.ignoredNames()));
        hasChangedOptionalField |=
            !(written instanceof Record) && (writtenField == null) != (readField == null);
        if (path != null && !isCachedHashCode(field, written, read)) {
          visitedPairs.remove(new IdentityPair(written, read));
          return "." + field.field().getName() + path;
        }
      }
    }
    return null;
  }

  /** Returns whether {@code hashCode} gives the field the same value in both objects. */
  private static boolean isCachedHashCode(ComparedField field, Object written, Object read) {
    if (!field.field().getName().toLowerCase(Locale.ROOT).contains("hash")
        || !(field.getValue(written) instanceof Integer)) {
      return false;
    }
    var _ = written.hashCode();
    var _ = read.hashCode();
    return field.getValue(written) instanceof Integer hash && hash.equals(field.getValue(read));
  }

  private @Nullable String compareInOrder(
      Collection<?> written, Collection<?> read, Declaration content) {
    if (written.size() != read.size()) {
      return "";
    }
    Iterator<?> others = read.iterator();
    for (Object element : written) {
      String path = compareValues(element, others.next(), content);
      if (path != null) {
        return "[]" + path;
      }
    }
    return null;
  }

  /** Pairs the elements whose keys are equal, and then the others by their JSON. */
  private <E> @Nullable String compareUnordered(
      Collection<? extends E> written,
      Collection<? extends E> read,
      Function<E, ?> keyFunction,
      Declaration content) {
    if (written.size() != read.size()) {
      return "";
    }
    Map<Object, E> unpairedRead = LinkedHashMap.newLinkedHashMap(read.size());
    read.forEach(element -> unpairedRead.put(keyFunction.apply(element), element));
    List<E> unpairedWritten = new ArrayList<>();
    for (E element : written) {
      Object key = keyFunction.apply(element);
      if (unpairedRead.containsKey(key)) {
        String path = compareValues(element, unpairedRead.remove(key), content);
        if (path != null) {
          return "[]" + path;
        }
      } else {
        unpairedWritten.add(element);
      }
    }
    return unpairedWritten.isEmpty()
        ? null
        : compareByJson(unpairedWritten, unpairedRead.values(), content);
  }

  /** Sorts both sides, so that the counterpart of each element is usually the first candidate. */
  private @Nullable String compareByJson(
      Collection<?> written, Collection<?> read, Declaration content) {
    Queue<Optional<?>> candidates = new ArrayDeque<>(sortByJson(read));
    for (Optional<?> element : sortByJson(written)) {
      Iterator<Optional<?>> iterator = candidates.iterator();
      do {
        if (!iterator.hasNext()) {
          return "[]";
        }
      } while (compareValues(element.orElse(null), iterator.next().orElse(null), content) != null);
      iterator.remove();
    }
    return null;
  }

  private static List<Optional<?>> sortByJson(Collection<?> elements) {
    return elements.stream()
        .map(element -> Map.entry(formatJson(element), Optional.ofNullable(element)))
        .sorted(Map.Entry.comparingByKey())
        .<Optional<?>>map(Map.Entry::getValue)
        .toList();
  }

  private static String formatJson(@Nullable Object value) {
    return CanonicalJson.MAPPER.writeValueAsString(value);
  }

  private static boolean isAbsent(@Nullable Object value) {
    return value == null
        || (value instanceof JsonNode node && node.isNull())
        || List.of(
                Optional.empty(), OptionalInt.empty(), OptionalLong.empty(), OptionalDouble.empty())
            .contains(value);
  }

  private static @Nullable String reportUnless(boolean isEqual) {
    return isEqual ? null : "";
  }
}
