package dev.pulsecache.api.internal;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.exc.InvalidFormatException;

/**
 * Refuses a decimal whose short text stands for very many digits, such as {@code 1e99999999}. Any
 * arithmetic with it takes minutes. Jackson bounds the text of each number to 1,000 characters.
 */
final class BoundedNumbers extends ValueDeserializerModifier {
  static final int MAX_SCALE = 1000;

  /**
   * An {@code Object} or a {@code JsonNode} would receive the decimals of {@code tree} as they are.
   */
  static boolean hasNumberOutOfRange(JsonNode tree) {
    return tree.isBigDecimal()
        ? isOutOfRange(tree.decimalValue())
        : tree.valueStream().anyMatch(BoundedNumbers::hasNumberOutOfRange);
  }

  private static boolean isOutOfRange(@Nullable Object value) {
    return value instanceof BigDecimal number && Math.abs((long) number.scale()) > MAX_SCALE;
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    Class<?> type = description.getBeanClass();
    return type == BigDecimal.class || type == Number.class
        ? new BoundedDeserializer(deserializer)
        : deserializer;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer deserializer) {
    return !type.hasRawClass(BigDecimal.class)
        ? deserializer
        : new KeyDeserializer() {
          @Override
          public Object deserializeKey(String key, DeserializationContext context) {
            context.streamReadConstraints().validateFPLength(key.length());
            return checkRange(deserializer.deserializeKey(key, context), context.getParser());
          }
        };
  }

  private static Object checkRange(Object value, JsonParser parser) {
    if (isOutOfRange(value)) {
      throw InvalidFormatException.from(parser, "scale out of range", value, BigDecimal.class);
    }
    return value;
  }

  private static final class BoundedDeserializer extends DelegatingDeserializer {
    BoundedDeserializer(ValueDeserializer<?> deserializer) {
      super(deserializer);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> deserializer) {
      return new BoundedDeserializer(deserializer);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      return checkRange(super.deserialize(parser, context), parser);
    }
  }
}
