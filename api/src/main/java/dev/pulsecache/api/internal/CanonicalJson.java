package dev.pulsecache.api.internal;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.deser.std.StdConvertingDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.module.SimpleDeserializers;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;
import tools.jackson.databind.type.TypeFactory;
import tools.jackson.databind.util.StdConverter;

/**
 * The Jackson configuration that makes JSON fit for caching: equal values encode to equal bytes,
 * whatever the iteration order of their maps and sets, and collections decode as unmodifiable.
 */
final class CanonicalJson {
  private static final Map<Class<?>, UnaryOperator<Object>> UNMODIFIABLE_VIEWS =
      Map.of(
          List.class, value -> Collections.unmodifiableList((List<?>) value),
          Set.class, value -> Collections.unmodifiableSet((Set<?>) value),
          Collection.class, value -> Collections.unmodifiableCollection((Collection<?>) value),
          Map.class, value -> Collections.unmodifiableMap((Map<?, ?>) value));

  /** Reads what {@link #MAPPER} wrote, in this or another version of the application. */
  static final JsonMapper MAPPER =
      createBuilder(
              JsonFactory.builder()
                  // Whatever was encoded must decode.
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNameLength(Integer.MAX_VALUE)
                          .maxNumberLength(Integer.MAX_VALUE)
                          .build())
                  .build())
          // Jackson 3.1, which Spring Boot manages, applies this to a missing field too.
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private CanonicalJson() {}

  static JsonMapper.Builder createBuilder(JsonFactory factory) {
    SimpleModule module = new SimpleModule("pulse-canonical-json");
    module.setSerializerModifier(new CollectionSorter());
    module.setDeserializerModifier(new Singletons());
    module.setDeserializers(new UnmodifiableDeserializers());
    return JsonMapper.builder(
            new BoundedJsonFactory(factory.rebuild().recyclerPool(JsonBufferPool.INSTANCE).build()))
        .enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        // By default, Jackson maps some unequal values to the same JSON.
        .disable(EnumFeature.READ_ENUMS_USING_TO_STRING, EnumFeature.WRITE_ENUMS_USING_TO_STRING)
        .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
        .addModule(module);
  }

  /** Decodes a declared collection interface in document order, then wraps it. */
  private static final class UnmodifiableDeserializers extends SimpleDeserializers {
    @Override
    public @Nullable ValueDeserializer<?> findCollectionDeserializer(
        CollectionType type,
        DeserializationConfig config,
        BeanDescription.Supplier description,
        TypeDeserializer elementTypeDeserializer,
        ValueDeserializer<?> elementDeserializer) {
      return createDeserializer(
          type, config, type.hasRawClass(Set.class) ? LinkedHashSet.class : ArrayList.class);
    }

    @Override
    public @Nullable ValueDeserializer<?> findMapDeserializer(
        MapType type,
        DeserializationConfig config,
        BeanDescription.Supplier description,
        KeyDeserializer keyDeserializer,
        TypeDeserializer valueTypeDeserializer,
        ValueDeserializer<?> valueDeserializer) {
      return createDeserializer(type, config, LinkedHashMap.class);
    }

    private static @Nullable ValueDeserializer<?> createDeserializer(
        JavaType type, DeserializationConfig config, Class<?> implementation) {
      UnaryOperator<Object> view = UNMODIFIABLE_VIEWS.get(type.getRawClass());
      if (view == null) {
        return null;
      }
      JavaType mutableType = config.getTypeFactory().constructSpecializedType(type, implementation);
      return new StdConvertingDeserializer<>(
          new StdConverter<Object, Object>() {
            @Override
            public Object convert(Object collection) {
              return view.apply(collection);
            }

            @Override
            public JavaType getInputType(TypeFactory factory) {
              return mutableType;
            }
          });
    }
  }
}
