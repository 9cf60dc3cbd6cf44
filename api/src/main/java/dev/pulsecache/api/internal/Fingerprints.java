package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.pulsecache.api.Derived;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * Hashes the structure of a type: the names and types of the fields of each class that it contains,
 * the constants of its enums and, for JSON, the names of the encoded properties.
 *
 * <p>Fingerprints are stored, so the description must never change. It has no name of an
 * application's class, nothing that a compiler generates, and no order of declaration.
 */
final class Fingerprints {
  private Fingerprints() {}

  /** Returns an odd number, which differs from {@link RowStamp#PLAIN_FINGERPRINT}. */
  static long computeFingerprint(JavaType type, boolean isJson) {
    Stream<String> classes =
        TypeGraph.listClasses(type).stream().map(member -> describeClass(member, isJson));
    return hashText((isJson ? "json " : "custom ") + describeType(type) + joinSorted(classes));
  }

  /** Returns a fingerprint that depends on {@code first} and on the set {@code others}. */
  static long combineFingerprints(long first, Collection<Long> others) {
    return hashText(first + joinSorted(others.stream().distinct().map(String::valueOf)));
  }

  private static long hashText(String text) {
    return Hashing.xxh3_64().hashBytesToLong(text.getBytes(UTF_8)) | 1;
  }

  private static String describeClass(Class<?> type, boolean isJson) {
    if (type.isEnum()) {
      return joinSorted(
          Stream.of(type.getDeclaredFields()).filter(Field::isEnumConstant).map(Field::getName));
    }
    JavaType javaType = CanonicalJson.MAPPER.constructType(type);
    String fields =
        joinSorted(
            listStateFields(type).stream()
                .map(
                    field ->
                        field.getName()
                            + ":"
                            + describeType(ComparedField.resolveType(field, javaType))));
    return isJson
        ? fields
            + joinSorted(
                JacksonContexts.describeEncoding(javaType).findProperties().stream()
                    .filter(BeanPropertyDefinition::couldSerialize)
                    .map(BeanPropertyDefinition::getName))
        : fields;
  }

  /** An application's class appears as the names of its fields, which ends any recursion. */
  private static String describeType(JavaType type) {
    Class<?> rawClass = type.getRawClass();
    if (type.isArrayType()) {
      return describeType(type.getContentType()) + "[]";
    }
    String name;
    if (TypeGraph.isApplicationClass(rawClass)) {
      name = joinSorted(listStateFields(rawClass).stream().map(Field::getName));
    } else {
      name = ComparedField.isJdkClass(rawClass) ? rawClass.getName() : "JsonNode";
    }
    return type.getBindings().getTypeParameters().stream()
        .map(Fingerprints::describeType)
        .collect(joining(",", name + "<", ">"));
  }

  /** Returns the fields that a codec is assumed to encode. */
  static List<Field> listStateFields(Class<?> type) {
    return ComparedField.listInstanceFields(type).stream()
        .filter(field -> !type.isEnum() && !Modifier.isTransient(field.getModifiers()))
        .filter(field -> !field.isAnnotationPresent(Derived.class))
        .toList();
  }

  private static String joinSorted(Stream<String> parts) {
    return parts.sorted().collect(joining(",", "{", "}"));
  }
}
