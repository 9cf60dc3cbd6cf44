package dev.pulsecache.api.internal;

import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.core.JsonParser;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * Fields that are encoded, but that no setter or creator assigns, such as a final list with only a
 * getter. Jackson drops a request's value for them, so it must be the value that the object has.
 */
final class UnsettableFields {
  private UnsettableFields() {}

  /** Omits those that an annotation declares as read-only or derived. */
  static Set<String> listNames(BeanDescription description, BeanDeserializerBase deserializer) {
    if (deserializer.getValueInstantiator().canCreateUsingDelegate()) {
      return Set.of();
    }
    List<BeanPropertyDefinition> properties =
        JacksonInternals.describeEncoding(description.getType()).findProperties();
    Predicate<BeanPropertyDefinition> isSettable =
        property -> deserializer.findProperty(property.getFullName()) != null;
    return ComparedField.listFields(description.getBeanClass()).stream()
        .map(field -> listGetters(field, properties))
        .filter(getters -> getters.stream().noneMatch(isSettable))
        .flatMap(List::stream)
        .map(BeanPropertyDefinition::getName)
        .filter(name -> !description.getIgnoredPropertyNames().contains(name))
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Returns the property with the name of {@code field}, or else all with the type of a final one.
   */
  private static List<BeanPropertyDefinition> listGetters(
      ComparedField field, List<BeanPropertyDefinition> properties) {
    List<BeanPropertyDefinition> named =
        properties.stream().filter(property -> isEncodedBy(field, property)).toList();
    // One that is not final may be a cache, which a computed getter fills.
    if (!named.isEmpty() || !Modifier.isFinal(field.field().getModifiers())) {
      return named;
    }
    Class<?> type = getBoxedType(field.field().getType());
    return properties.stream()
        .filter(property -> !property.hasField())
        .filter(property -> getBoxedType(property.getRawPrimaryType()).isAssignableFrom(type))
        .toList();
  }

  private static Class<?> getBoxedType(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
  }

  /** Throws unless {@code decoded} encodes each of {@code sentValues} under its name. */
  static void checkValues(Map<String, JsonNode> sentValues, Object decoded, JsonParser parser) {
    JsonNode encoded =
        CanonicalJson.MAPPER.readTree(ArgumentJson.MAPPER.writeValueAsBytes(decoded));
    sentValues.forEach(
        (name, sent) -> {
          JsonNode actual = encoded.get(name);
          if (actual == null
              ? !sent.isNull()
              : !sent.equals(UnsettableFields::compareScalars, actual)) {
            throw new StreamReadException(
                parser,
                "field '%s' has no setter or constructor parameter, so its value would be lost"
                    .formatted(name));
          }
        });
  }

  private static boolean isEncodedBy(ComparedField field, BeanPropertyDefinition property) {
    return field.jsonName().equals(property.getName())
        || (property.hasGetter() && ComparedField.isAccessor(property.getGetter(), field.field()));
  }

  /** JavaScript sends 2.0 as 2. */
  private static int compareScalars(JsonNode left, JsonNode right) {
    return left.isNumber() && right.isNumber()
        ? left.decimalValue().compareTo(right.decimalValue())
        : left.equals(right) ? 0 : 1;
  }
}
