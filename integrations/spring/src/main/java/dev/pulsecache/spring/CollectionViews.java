package dev.pulsecache.spring;

import java.lang.reflect.Field;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/** Describes the views, wrappers and iterators of the collections of the JDK and of Guava. */
final class CollectionViews {
  private static final Set<String> PACKAGE_NAMES =
      Set.of("java.util", "java.util.concurrent", "com.google.common.collect");

  private static final List<Class<?>> VIEW_TYPES =
      List.of(Collection.class, Map.class, Iterator.class, Map.Entry.class);

  private static final List<String> SOURCE_FIELD_NAMES =
      List.of("this$0", "this$1", "this$2", "map", "m", "c", "root", "base");

  private static final Pattern GUAVA_VIEW_CLASS =
      Pattern.compile(
          "com\\.google\\.common\\.collect\\.(?!\\w*Immutable|MapMaker)(\\w+\\$|Filtered|CartesianList)");

  /** These show stored elements, which are fewer parts than the fields of their container. */
  private static final Pattern STORED_VIEW_CLASS =
      Pattern.compile(
          ".*\\.(AbstractMapBasedMultimap\\$\\w*(Wrapped\\w+|KeySet)|AbstractMultimap\\$Values"
              + "|\\w+BiMap\\$(Inverse|KeySet|ValueSet)|\\w+\\$\\w*ElementSet|\\w+Table\\$(Row|TreeRow|Column))");

  /** The class that {@link AbstractMap#values} returns. */
  private static final Class<?> INHERITED_VALUES_CLASS = Map.of().values().getClass();

  private CollectionViews() {}

  /**
   * Returns the accessible field with the object that holds the content of {@code type}, or null.
   */
  static @Nullable Field findSourceField(Class<?> type) {
    if (!isViewType(type)) {
      return null;
    }
    Class<?> knownClass = type;
    while (knownClass != null && !PACKAGE_NAMES.contains(knownClass.getPackageName())) {
      knownClass = knownClass.getSuperclass();
    }
    for (String name : SOURCE_FIELD_NAMES) {
      Field field = knownClass == null ? null : ReflectionUtils.findField(knownClass, name);
      if (field != null
          && (field.isSynthetic() || isViewType(field.getType()))
          && !Map.Entry.class.isAssignableFrom(field.getType()) // The root of a tree.
          && field.trySetAccessible()) {
        return field;
      }
    }
    return null;
  }

  private static boolean isViewType(Class<?> type) {
    return VIEW_TYPES.stream().anyMatch(viewType -> viewType.isAssignableFrom(type));
  }

  /** Matches Guava's views that may create their elements in each iteration. */
  static boolean isComputedView(Class<?> type) {
    return GUAVA_VIEW_CLASS.matcher(type.getName()).lookingAt()
        && !STORED_VIEW_CLASS.matcher(type.getName()).matches();
  }

  /** Returns the computed map whose inherited {@code values()} is {@code object}, or null. */
  static @Nullable Object findComputedMap(Object object) {
    Field field =
        object.getClass() == INHERITED_VALUES_CLASS
            ? findSourceField(INHERITED_VALUES_CLASS)
            : null;
    Object map = field == null ? null : ReflectionUtils.getField(field, object);
    return map != null && isComputedView(map.getClass()) ? map : null;
  }
}
