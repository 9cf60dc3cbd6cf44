package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.pulsecache.api.Derived;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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
    Set<Class<?>> classes = TypeGraph.listClasses(type);
    Function<Class<?>, String> namer = computeDigests(classes, isJson)::get;
    return hashText(
        (isJson ? "json " : "custom ")
            + describeType(type, namer)
            + joinSorted(classes.stream().map(member -> describeClass(member, isJson, namer))));
  }

  /**
   * Returns a digest of each class and of the classes that it contains, which tells apart two
   * classes whose fields have the same names. Within it, a class appears as the names of its
   * fields, which ends any recursion.
   */
  private static Map<Class<?>, String> computeDigests(Set<Class<?>> classes, boolean isJson) {
    Map<Class<?>, String> outlines = new HashMap<>();
    classes.forEach(
        type -> outlines.put(type, describeClass(type, isJson, Fingerprints::joinFieldNames)));
    Map<Class<?>, String> digests = new HashMap<>();
    for (Class<?> type : classes) {
      Set<Class<?>> members = TypeGraph.listClasses(CanonicalJson.MAPPER.constructType(type));
      String text = outlines.get(type) + joinSorted(members.stream().map(outlines::get));
      digests.put(type, Long.toString(hashText(text)));
    }
    return digests;
  }

  /** Returns a fingerprint that depends on {@code first} and on the set {@code others}. */
  static long combineFingerprints(long first, Collection<Long> others) {
    return hashText(first + joinSorted(others.stream().distinct().map(String::valueOf)));
  }

  private static long hashText(String text) {
    return Hashing.xxh3_64().hashBytesToLong(text.getBytes(UTF_8)) | 1;
  }

  private static String describeClass(
      Class<?> type, boolean isJson, Function<Class<?>, String> namer) {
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
                            + describeType(ComparedField.resolveType(field, javaType), namer)));
    return isJson
        ? fields
            + joinSorted(
                JacksonInternals.describeEncoding(javaType).findProperties().stream()
                    .filter(BeanPropertyDefinition::couldSerialize)
                    .map(BeanPropertyDefinition::getName))
        : fields;
  }

  /** {@code namer} returns the text that stands for an application's class. */
  private static String describeType(JavaType type, Function<Class<?>, String> namer) {
    Class<?> rawClass = type.getRawClass();
    if (type.isArrayType()) {
      return describeType(type.getContentType(), namer) + "[]";
    }
    String name;
    if (TypeGraph.isApplicationClass(rawClass)) {
      name = namer.apply(rawClass);
    } else {
      name = ComparedField.isJdkClass(rawClass) ? rawClass.getName() : "JsonNode";
    }
    return type.getBindings().getTypeParameters().stream()
        .map(parameter -> describeType(parameter, namer))
        .collect(joining(",", name + "<", ">"));
  }

  private static String joinFieldNames(Class<?> type) {
    return joinSorted(listStateFields(type).stream().map(Field::getName));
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
