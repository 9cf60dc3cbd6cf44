package dev.pulsecache.api.internal;

import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.impl.NullsFailProvider;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.jsontype.impl.AsDeductionTypeDeserializer;

/**
 * The only caller of Jackson's internal methods and classes. Jackson has no public way to ask how
 * it maps a type without a value. A codec calls these methods only while it inspects a type or
 * builds its deserializer, so an incompatible version of Jackson fails when the codec is created,
 * at start-up.
 */
final class JacksonInternals {
  private JacksonInternals() {}

  static SerializationContext createEncodingContext() {
    return CanonicalJson.MAPPER._serializationContext();
  }

  static DeserializationContext createDecodingContext() {
    return CanonicalJson.MAPPER._deserializationContext();
  }

  static SettableBeanProperty rejectNulls(SettableBeanProperty property) {
    return property.withNullProvider(NullsFailProvider.constructForProperty(property));
  }

  /** Returns whether {@code deserializer} selects a subtype by the fields that are present. */
  static boolean deducesType(TypeDeserializer deserializer) {
    return deserializer instanceof AsDeductionTypeDeserializer;
  }

  static BeanDescription describeEncoding(JavaType type) {
    return createEncodingContext().introspectBeanDescription(type);
  }
}
