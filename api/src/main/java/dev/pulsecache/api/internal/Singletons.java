package dev.pulsecache.api.internal;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.ValueInstantiator;

/**
 * Decodes a singleton without fields, such as a Kotlin {@code object}, as its one instance. Jackson
 * would call its private constructor, and code compares such a value by identity.
 */
final class Singletons extends ValueDeserializerModifier {
  private static final ClassValue<Optional<Field>> INSTANCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<Field> computeValue(Class<?> type) {
          List<Field> constants =
              Stream.of(type.getDeclaredFields())
                  .filter(
                      field -> field.getType() == type && Modifier.isStatic(field.getModifiers()))
                  .toList();
          return constants.size() == 1
                  && Modifier.isFinal(constants.getFirst().getModifiers())
                  && Stream.of(type.getDeclaredConstructors()).allMatch(Singletons::isHidden)
                  && constants.getFirst().trySetAccessible()
              ? Optional.of(constants.getFirst())
              : Optional.empty();
        }
      };

  private static boolean isHidden(Constructor<?> constructor) {
    return Modifier.isPrivate(constructor.getModifiers()) && constructor.getParameterCount() == 0;
  }

  /** Returns whether {@code value} is the one instance of its class, and not only a default. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isSingleton(Object value) {
    return INSTANCE_FIELDS
        .get(value.getClass())
        .filter(field -> field.getName().equals("INSTANCE") && getInstance(field) == value)
        .isPresent();
  }

  private static Object getInstance(Field field) {
    try {
      return field.get(null);
    } catch (IllegalAccessException e) {
      throw new LinkageError(field + " was made accessible", e);
    }
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      BeanDeserializerBuilder builder) {
    Class<?> type = description.getBeanClass();
    // Decoding would assign the fields of the shared instance.
    if (TypeGraph.isApplicationClass(type) && ComparedField.listInstanceFields(type).isEmpty()) {
      INSTANCE_FIELDS
          .get(type)
          .ifPresent(
              field ->
                  builder.setValueInstantiator(
                      new ValueInstantiator.Base(type) {
                        @Override
                        public boolean canCreateUsingDefault() {
                          return true;
                        }

                        @Override
                        public Object createUsingDefault(DeserializationContext context) {
                          return getInstance(field);
                        }
                      }));
    }
    return builder;
  }
}
