package dev.pulsecache.api.internal;

import dev.pulsecache.api.Derived;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;

/**
 * The rule for requests, arguments and rows: each instance field is either {@link Derived} or a
 * {@link ComparedField}, which must read back as it was written. Otherwise the receiver would get
 * another value than was sent, and requests that differ would share a cache key.
 */
final class EncodedState {
  private static final ClassValue<Optional<Field>> OMITTED_FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<Field> computeValue(Class<?> type) {
          return type.isEnum() ? Optional.empty() : findOmittedField(type);
        }
      };

  private EncodedState() {}

  /** Throws {@link IllegalArgumentException} if {@code type}, a part of {@code root}, has one. */
  static void checkNoOmittedField(Class<?> type, JavaType root) {
    Field field = OMITTED_FIELDS.get(type).orElse(null);
    if (field != null) {
      throw new IllegalArgumentException(
          ("%s cannot be a request, argument or row type: the field %s.%s is not encoded, so its"
                  + " value would be lost. Encode it; or use Optional fields if it records which"
                  + " fields of a patch were given; or annotate it with @%s if no result depends on"
                  + " its value")
              .formatted(
                  root.getRawClass().getName(),
                  field.getDeclaringClass().getSimpleName(),
                  field.getName(),
                  Derived.class.getName()));
    }
  }

  private static Optional<Field> findOmittedField(Class<?> type) {
    List<ComparedField> fields = ComparedField.listFields(type);
    List<Field> compared = fields.stream().map(ComparedField::field).toList();
    return Stream.concat(
            ComparedField.listInstanceFields(type).stream()
                .filter(field -> !compared.contains(field))
                .filter(field -> !field.isAnnotationPresent(Derived.class)),
            fields.stream().flatMap(EncodedState::streamOmittedMembers))
        .findFirst();
  }

  /** Returns the fields that an annotation of {@code owner} omits from the objects in it. */
  private static Stream<Field> streamOmittedMembers(ComparedField owner) {
    return owner.ignoredNames().isEmpty()
        ? Stream.empty()
        : TypeGraph.listClasses(owner.type()).stream()
            .flatMap(type -> ComparedField.listFields(type).stream())
            .filter(member -> owner.ignoredNames().contains(member.jsonName()))
            .map(ComparedField::field);
  }
}
