package dev.pulsecache.api;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Currency;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.deser.std.StdConvertingDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.module.SimpleDeserializers;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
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

  private static final Set<Class<?>> IMMUTABLE_SCALARS =
      Set.of(
          Void.class,
          Boolean.class,
          Byte.class,
          Short.class,
          Character.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          String.class,
          BigInteger.class,
          BigDecimal.class,
          UUID.class,
          URI.class,
          Currency.class,
          Locale.class);

  private CanonicalJson() {}

  static JsonMapper createMapper() {
    SimpleModule module = new SimpleModule("pulse-canonical-json");
    module.setSerializerModifier(new SetSorter());
    module.setDeserializers(new UnmodifiableDeserializers());
    return JsonMapper.builder()
        .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        // By default, Jackson maps some unequal values to the same JSON.
        .disable(EnumFeature.READ_ENUMS_USING_TO_STRING, EnumFeature.WRITE_ENUMS_USING_TO_STRING)
        .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
        .addModule(module)
        .build();
  }

  /** Returns whether no part of a decoded {@code type} can be modified. False if unknown. */
  static boolean isDeeplyImmutable(Class<?> type) {
    return isDeeplyImmutable(type, new HashSet<>());
  }

  private static boolean isDeeplyImmutable(Type type, Set<Class<?>> visitedRecords) {
    if (type instanceof ParameterizedType generic) {
      Class<?> rawType = (Class<?>) generic.getRawType();
      return (rawType == Optional.class || UNMODIFIABLE_VIEWS.containsKey(rawType))
          && Arrays.stream(generic.getActualTypeArguments())
              .allMatch(argument -> isDeeplyImmutable(argument, visitedRecords));
    }
    if (!(type instanceof Class<?> rawType)) {
      return false;
    }
    if (rawType.isRecord()) {
      return !visitedRecords.add(rawType)
          || Arrays.stream(rawType.getRecordComponents())
              .allMatch(component -> isDeeplyImmutable(component.getGenericType(), visitedRecords));
    }
    return rawType.isPrimitive()
        || rawType.isEnum()
        || IMMUTABLE_SCALARS.contains(rawType)
        || (!rawType.isArray() && rawType.getPackageName().equals("java.time"));
  }

  private static final class SetSorter extends ValueSerializerModifier {
    @Override
    public ValueSerializer<?> modifyCollectionSerializer(
        SerializationConfig config,
        CollectionType type,
        BeanDescription.Supplier description,
        ValueSerializer<?> serializer) {
      return type.isTypeOrSubTypeOf(Set.class) ? new SortedSetSerializer() : serializer;
    }
  }

  private static final class SortedSetSerializer extends ValueSerializer<Set<?>> {
    @Override
    public void serialize(Set<?> set, JsonGenerator generator, SerializationContext context) {
      List<String> elements =
          set.stream().map(element -> context.valueToTree(element).toString()).sorted().toList();
      generator.writeStartArray();
      elements.forEach(generator::writeRawValue);
      generator.writeEndArray();
    }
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
