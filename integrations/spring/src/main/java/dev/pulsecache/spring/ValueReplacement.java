package dev.pulsecache.spring;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** Passes each decoded string and object through a {@link Replacer} before its parent gets it. */
@SuppressWarnings("serial") // It is never serialized.
final class ValueReplacement extends ValueDeserializerModifier {
  /** A reader must have one as its attribute of this class. */
  interface Replacer {
    @Nullable Object replaceValue(@Nullable Object value);
  }

  private static final class ReplacingDeserializer extends DelegatingDeserializer {
    ReplacingDeserializer(ValueDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new ReplacingDeserializer(delegate);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      return replaceValue(super.deserialize(parser, context), context);
    }
  }

  static JsonMapper createMapper(JsonMapper original) {
    return original
        .rebuild()
        .addModule(new SimpleModule().setDeserializerModifier(new ValueReplacement()))
        .build();
  }

  private static @Nullable Object replaceValue(
      @Nullable Object value, DeserializationContext context) {
    return context.getAttribute(Replacer.class) instanceof Replacer replacer
        ? replacer.replaceValue(value)
        : value;
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    Class<?> type = description.getBeanClass();
    return type == String.class || !KeyEncoder.isJdkClass(type)
        ? new ReplacingDeserializer(deserializer)
        : deserializer;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer deserializer) {
    return new KeyDeserializer() {
      @Override
      public @Nullable Object deserializeKey(String key, DeserializationContext context) {
        return replaceValue(deserializer.deserializeKey(key, context), context);
      }
    };
  }
}
