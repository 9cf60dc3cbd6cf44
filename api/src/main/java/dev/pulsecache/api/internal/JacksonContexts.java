package dev.pulsecache.api.internal;

import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;

/**
 * The only caller of Jackson's internal methods. Jackson has no public way to ask how it maps a
 * type without a value. Each codec calls both methods when it is created, so an incompatible
 * version of Jackson fails at start-up.
 */
final class JacksonContexts {
  private JacksonContexts() {}

  static SerializationContext createEncodingContext() {
    return CanonicalJson.MAPPER._serializationContext();
  }

  static DeserializationContext createDecodingContext() {
    return CanonicalJson.MAPPER._deserializationContext();
  }

  static BeanDescription describeEncoding(JavaType type) {
    return createEncodingContext().introspectBeanDescription(type);
  }
}
