package dev.pulsecache.api.internal;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A type that consists only of {@link PlainScalars}, enums, records that Jackson maps component by
 * component, {@code List}, {@code Set}, {@code Map} and {@code Optional}. {@link PlainTypes}
 * decides that once, so a value needs no decoding to show that it reads back.
 */
sealed interface PlainType {
  /**
   * Returns whether {@code value} certainly reads back as it was written. False is no refusal: the
   * caller then decodes and compares.
   */
  boolean isLossless(@Nullable Object value);

  /** {@code type} is not primitive. */
  record Scalar(Class<?> type) implements PlainType {
    @Override
    public boolean isLossless(@Nullable Object value) {
      // A null OptionalInt reads back as empty.
      return value == null
          ? !ArgumentJson.OPTIONAL_TYPES.contains(type)
          : type.isInstance(value) && PlainScalars.isLossless(value);
    }
  }

  record OptionalOf(PlainType content) implements PlainType {
    @Override
    public boolean isLossless(@Nullable Object value) {
      return value instanceof Optional<?> optional && content.isLossless(optional.orElse(null));
    }
  }

  record CollectionOf(PlainType element, boolean isSet) implements PlainType {
    @Override
    public boolean isLossless(@Nullable Object value) {
      return value == null
          || (value instanceof Collection<?> elements
              && areLossless(element, elements)
              && (!isSet || areDistinct(elements)));
    }
  }

  record MapOf(Scalar key, PlainType content) implements PlainType {
    /** Distinct keys of these classes have distinct JSON names. */
    private static final Set<Class<?>> KEY_CLASSES =
        Set.of(String.class, Integer.class, Long.class, UUID.class);

    @Override
    public boolean isLossless(@Nullable Object value) {
      return value == null
          || (value instanceof Map<?, ?> map
              && (key.type.isEnum() || KEY_CLASSES.contains(key.type))
              && areLossless(key, map.keySet())
              && areDistinct(map.keySet())
              && areLossless(content, map.values()));
    }
  }

  /** {@code field} and {@code accessor} are accessible. */
  record Component(Field field, Method accessor, PlainType type) {}

  /** A class, because the components of a recursive record refer to it. */
  final class RecordOf implements PlainType {
    final List<Component> components = new ArrayList<>();

    /** The components whose type alone does not show that they are lossless. */
    private final List<Component> checkedComponents = new ArrayList<>();

    /** See {@link RecordBytecode#isTransparent}. */
    final boolean isTransparent;

    private final Constructor<?> constructor;

    RecordOf(Constructor<?> constructor) {
      this.constructor = constructor;
      this.isTransparent = RecordBytecode.isTransparent(constructor.getDeclaringClass());
    }

    void addComponent(Component component) {
      components.add(component);
      if (!PlainScalars.isAlwaysLossless(component.field.getType())) {
        checkedComponents.add(component);
      }
    }

    @Override
    public boolean isLossless(@Nullable Object value) {
      if (value == null || value.getClass() != constructor.getDeclaringClass()) {
        return value == null;
      }
      for (Component component : checkedComponents) {
        if (!component.type.isLossless(ComparedField.getValue(component.field, value))) {
          return false;
        }
      }
      return isTransparent || isPreservedByCopy(value);
    }

    /** Runs the application's accessors and constructor, as encoding and decoding would. */
    private boolean isPreservedByCopy(Object value) {
      try {
        var arguments = new Object[components.size()];
        for (int index = 0; index < arguments.length; index++) {
          arguments[index] = components.get(index).accessor.invoke(value);
        }
        Object copy = constructor.newInstance(arguments);
        for (int index = 0; index < arguments.length; index++) {
          Component component = components.get(index);
          Object expected = component.field.get(value);
          if (!isSameValue(component.type, expected, arguments[index])
              || !isSameValue(component.type, expected, component.field.get(copy))) {
            return false;
          }
        }
        return true;
      } catch (ReflectiveOperationException e) {
        return false;
      }
    }

    /** A record's own {@code equals} may test only an id. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isSameValue(
        PlainType type, @Nullable Object expected, @Nullable Object actual) {
      return expected == actual || (type instanceof Scalar && Objects.deepEquals(expected, actual));
    }
  }

  private static boolean areLossless(PlainType type, Collection<?> values) {
    for (Object value : values) {
      if (!type.isLossless(value)) {
        return false;
      }
    }
    return true;
  }

  /** A set that compares by identity or by a comparator may hold equal elements. */
  private static boolean areDistinct(Collection<?> values) {
    return values.size() < 2 || new HashSet<>(values).size() == values.size();
  }
}
