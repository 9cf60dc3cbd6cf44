package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.jackson.JsonValueSerializer;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.type.TypeFactory;

/**
 * Finds the declared order of a set or map that a getter has created, as a view, a copy or a
 * derived value. {@link ValueComparator} reads only fields, so it never sees that object.
 */
final class GetterOrder {
  /** A stable sort by it changes nothing. */
  static final Comparator<Object> ITERATION_ORDER = (_, _) -> 0;

  /** A call of a {@code @JsonValue} method, whose result is written at {@code position}. */
  private record JsonValueCall(Object owner, JavaType type, TokenStreamContext position) {}

  private GetterOrder() {}

  /** Jackson passes the result of a {@code @JsonValue} method on without its declaration. */
  static ValueSerializer<?> observeJsonValue(
      BeanDescription.Supplier description, ValueSerializer<?> serializer) {
    AnnotatedMember accessor =
        serializer instanceof JsonValueSerializer
            ? description.get().findJsonValueAccessor()
            : null;
    return accessor != null && accessor.getType().isContainerType()
        ? new JsonValueObserver(serializer, accessor.getType())
        : serializer;
  }

  /**
   * Returns the declared order of the elements or keys of {@code collection}, or null if there is
   * none. It is being written at {@code position}, as a part of {@code property}.
   */
  @SuppressWarnings("ReferenceEquality") // The wrapper of a type id repeats its value.
  static @Nullable Comparator<Object> findOrder(
      Object collection,
      @Nullable BeanProperty property,
      TokenStreamContext position,
      SerializationContext context) {
    Object inner = collection;
    int depth = 0;
    for (TokenStreamContext level = position; level != null; level = level.getParent()) {
      if (context.getAttribute(JsonValueCall.class) instanceof JsonValueCall call
          && (call.position == level || call.owner == level.currentValue())) {
        return findOrderInResult(collection, depth, call.type, call.owner, null);
      }
      Object outer = requireNonNullElse(level.currentValue(), inner);
      if (outer != inner) {
        if (!isContainer(outer, level)) {
          return property == null
              ? null
              : findOrderInResult(collection, depth, property.getType(), outer, property.getName());
        }
        depth++;
        inner = outer;
      }
    }
    return null;
  }

  /**
   * {@code collection} is inside {@code depth} containers of the result of a getter of {@code
   * owner}.
   */
  private static @Nullable Comparator<Object> findOrderInResult(
      Object collection, int depth, JavaType resultType, Object owner, @Nullable String jsonName) {
    JavaType type = unwrapReferences(resultType);
    for (int level = 0; level < depth; level++) {
      JavaType content = TypeInspector.findContentType(type);
      type = unwrapReferences(requireNonNullElse(content, TypeFactory.unknownType()));
    }
    if (declaresOrder(type, collection)) {
      return ITERATION_ORDER;
    }
    return depth == 0 ? findFieldOrder(owner, jsonName, collection) : null;
  }

  private static boolean declaresOrder(JavaType type, Object collection) {
    return isSequenced(type) && type.getRawClass().isInstance(collection);
  }

  static boolean isSequenced(JavaType type) {
    return type.isTypeOrSubTypeOf(SequencedCollection.class)
        || type.isTypeOrSubTypeOf(SequencedMap.class);
  }

  private static Set<?> getKeys(Object collection) {
    return collection instanceof Map<?, ?> map ? map.keySet() : (Set<?>) collection;
  }

  /** Covers a getter of type {@code Set} or {@code Map} whose field has a sequenced type. */
  private static @Nullable Comparator<Object> findFieldOrder(
      Object owner, @Nullable String jsonName, Object collection) {
    for (ComparedField field : ComparedField.listFields(owner.getClass())) {
      Object value =
          jsonName == null || field.jsonName().equals(jsonName) ? field.getValue(owner) : null;
      if ((value instanceof Set<?> || value instanceof Map<?, ?>)
          && declaresOrder(field.type(), value)) {
        if (collection instanceof SortedSet<?> || collection instanceof SortedMap<?, ?>) {
          return ITERATION_ORDER;
        }
        Map<Object, Integer> indexes = new HashMap<>();
        getKeys(value).forEach(key -> indexes.put(key, indexes.size()));
        if (indexes.keySet().containsAll(getKeys(collection))) {
          return Comparator.comparingInt(key -> indexes.getOrDefault(key, 0));
        }
      }
    }
    return null;
  }

  private static boolean isContainer(Object value, TokenStreamContext level) {
    return (value instanceof Iterable<?> && level.inArray())
        || value instanceof Map<?, ?>
        || value instanceof Map.Entry<?, ?>
        || value instanceof Object[];
  }

  private static JavaType unwrapReferences(JavaType type) {
    return type.isReferenceType() ? unwrapReferences(type.getContentType()) : type;
  }

  private static final class JsonValueObserver extends DelegatingSerializer {
    private final JavaType type;

    JsonValueObserver(ValueSerializer<?> serializer, JavaType type) {
      super(serializer);
      this.type = type;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> serializer) {
      return new JsonValueObserver(serializer, type);
    }

    @Override
    public void serialize(Object owner, JsonGenerator generator, SerializationContext context) {
      observeCall(owner, generator, context, () -> super.serialize(owner, generator, context));
    }

    @Override
    public void serializeWithType(
        Object owner, JsonGenerator generator, SerializationContext context, TypeSerializer ids) {
      observeCall(
          owner, generator, context, () -> super.serializeWithType(owner, generator, context, ids));
    }

    private void observeCall(
        Object owner, JsonGenerator generator, SerializationContext context, Runnable writer) {
      Object outerCall = context.getAttribute(JsonValueCall.class);
      context.setAttribute(
          JsonValueCall.class, new JsonValueCall(owner, type, generator.streamWriteContext()));
      writer.run();
      context.setAttribute(JsonValueCall.class, outerCall);
    }
  }
}
