package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.ser.std.StdContainerSerializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Writes sets in the order of their elements' JSON, and maps in the natural order of their keys, or
 * else in the order of their JSON names. Jackson's own map sorting skips keys that are not
 * comparable, trusts a {@code SortedMap}'s comparator, and drops keys that compare as equal.
 */
final class CollectionSorter extends ValueSerializerModifier {
  /** Returns a writer that keeps the iteration order of {@code collections}, an identity set. */
  static ObjectWriter preserveOrder(ObjectWriter writer, Set<Object> collections) {
    return writer.withAttribute(CollectionSorter.class, collections);
  }

  /** Returns the order of the elements or keys of {@code collection}, or null to sort them. */
  private static @Nullable Comparator<Object> findDeclaredOrder(
      Object collection,
      @Nullable BeanProperty property,
      JsonGenerator generator,
      SerializationContext context) {
    if (context.getAttribute(CollectionSorter.class) instanceof Set<?> collections
        && collections.contains(collection)) {
      return GetterOrder.ITERATION_ORDER;
    }
    return GetterOrder.findOrder(collection, property, generator.streamWriteContext(), context);
  }

  @Override
  public ValueSerializer<?> modifySerializer(
      SerializationConfig config,
      BeanDescription.Supplier description,
      ValueSerializer<?> serializer) {
    return GetterOrder.observeJsonValue(description, serializer);
  }

  @Override
  public ValueSerializer<?> modifyCollectionSerializer(
      SerializationConfig config,
      CollectionType type,
      BeanDescription.Supplier description,
      ValueSerializer<?> serializer) {
    return type.isTypeOrSubTypeOf(Set.class)
        ? new SetSerializer(type.getContentType(), null)
        : serializer;
  }

  @Override
  public ValueSerializer<?> modifyMapSerializer(
      SerializationConfig config,
      MapType type,
      BeanDescription.Supplier description,
      ValueSerializer<?> serializer) {
    return new MapSerializer(serializer, null);
  }

  /** Applies a property's {@link JsonTypeInfo}, as Jackson does only for its own serializers. */
  @SuppressWarnings("unchecked") // Jackson declares container serializers with a wildcard.
  private static ValueSerializer<Object> addElementTypeIds(
      ValueSerializer<?> serializer,
      @Nullable BeanProperty property,
      SerializationContext context) {
    if (property != null
        && property.getAnnotation(JsonTypeInfo.class) != null
        && serializer instanceof StdContainerSerializer<?> container
        && container.getContentType().equals(property.getType().getContentType())) {
      return (ValueSerializer<Object>)
          container.withValueTypeSerializer(
              context.findPropertyTypeSerializer(container.getContentType(), property.getMember()));
    }
    return (ValueSerializer<Object>) serializer;
  }

  /** Writes a sorted list, to which the property's annotations apply. */
  private static final class SetSerializer extends ValueSerializer<Set<?>> {
    private final JavaType elementType;
    private final @Nullable BeanProperty property;
    private volatile @Nullable ValueSerializer<Object> listSerializer;

    SetSerializer(JavaType elementType, @Nullable BeanProperty property) {
      this.elementType = elementType;
      this.property = property;
    }

    @Override
    public ValueSerializer<?> createContextual(SerializationContext context, BeanProperty owner) {
      return new SetSerializer(elementType, owner);
    }

    @Override
    public boolean isEmpty(SerializationContext context, Set<?> set) {
      return set.isEmpty();
    }

    @Override
    public void serialize(Set<?> set, JsonGenerator generator, SerializationContext context) {
      record Element(String json, @Nullable Object value) {}
      ValueSerializer<Object> serializer = listSerializer;
      if (serializer == null) {
        JavaType type = context.getTypeFactory().constructCollectionType(List.class, elementType);
        serializer =
            addElementTypeIds(
                context.findPrimaryPropertySerializer(type, property), property, context);
        listSerializer = serializer;
      }
      Comparator<Object> order = findDeclaredOrder(set, property, generator, context);
      if (order != null) {
        serializer.serialize(set.stream().sorted(order).toList(), generator, context);
        return;
      }
      List<?> elements =
          set.stream()
              .map(value -> new Element(formatElement(value, context), value))
              .sorted(Comparator.comparing(Element::json))
              .map(Element::value)
              .toList();
      serializer.serialize(elements, generator, context);
    }

    /** Memoized per document; otherwise each level of nested sets would double the time. */
    @SuppressWarnings({"unchecked", "IdentityHashMapUsage"})
    private static String formatElement(@Nullable Object element, SerializationContext context) {
      var texts = (Map<@Nullable Object, String>) context.getAttribute(SetSerializer.class);
      if (texts == null) {
        texts = new IdentityHashMap<>();
        context.setAttribute(SetSerializer.class, texts);
      }
      String text = texts.get(element);
      if (text == null) {
        text = context.valueToTree(element).toString();
        texts.put(element, text);
      }
      return text;
    }
  }

  private static final class MapSerializer extends DelegatingSerializer {
    private final @Nullable BeanProperty property;

    MapSerializer(ValueSerializer<?> serializer, @Nullable BeanProperty property) {
      super(serializer);
      this.property = property;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> serializer) {
      return new MapSerializer(serializer, property);
    }

    @Override
    public ValueSerializer<?> createContextual(SerializationContext context, BeanProperty owner) {
      return new MapSerializer(
          addElementTypeIds(
              context.handlePrimaryContextualization(_delegatee, owner), owner, context),
          owner);
    }

    @Override
    public void serialize(Object map, JsonGenerator generator, SerializationContext context) {
      super.serialize(sortEntries((Map<?, ?>) map, generator, context), generator, context);
    }

    @Override
    public void serializeWithType(
        Object map, JsonGenerator generator, SerializationContext context, TypeSerializer type) {
      super.serializeWithType(
          sortEntries((Map<?, ?>) map, generator, context), generator, context, type);
    }

    private Map<?, ?> sortEntries(
        Map<?, ?> map, JsonGenerator generator, SerializationContext context) {
      if (map.size() < 2) {
        return map;
      }
      Comparator<Object> declared = findDeclaredOrder(map, property, generator, context);
      Comparator<Object> order = declared != null ? declared : createKeyOrder(map, context);
      Map<Object, Object> sorted = LinkedHashMap.newLinkedHashMap(map.size());
      map.entrySet().stream()
          .sorted(Map.Entry.comparingByKey(order))
          .forEachOrdered(entry -> sorted.put(entry.getKey(), entry.getValue()));
      return sorted;
    }

    @SuppressWarnings("unchecked") // Only keys of one comparable class are compared naturally.
    private static Comparator<Object> createKeyOrder(Map<?, ?> map, SerializationContext context) {
      Map<Object, String> names = new LinkedHashMap<>();
      Comparator<Object> order =
          Comparator.comparing(key -> names.computeIfAbsent(key, _ -> formatKey(key, context)));
      Class<?> keyClass = getKeyClass(map.keySet().iterator().next());
      if (Comparable.class.isAssignableFrom(keyClass)
          && map.keySet().stream().allMatch(key -> getKeyClass(key) == keyClass)) {
        Comparator<Object> natural = (left, right) -> ((Comparable<Object>) left).compareTo(right);
        order = natural.thenComparing(order);
      }
      return order;
    }

    private static Class<?> getKeyClass(@Nullable Object key) {
      return switch (key) {
        case null -> throw new IllegalArgumentException("a map key must not be null");
        case Enum<?> constant -> constant.getDeclaringClass();
        default -> key.getClass();
      };
    }

    private static String formatKey(Object key, SerializationContext context) {
      try (TokenBuffer buffer = context.bufferForValueConversion()) {
        buffer.writeStartObject();
        context.findKeySerializer(getKeyClass(key), null).serialize(key, buffer, context);
        try (JsonParser parser = buffer.asParser()) {
          parser.nextToken();
          return parser.nextName();
        }
      }
    }
  }
}
