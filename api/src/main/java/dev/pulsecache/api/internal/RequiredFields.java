package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.NameTransformer;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Refuses a request that lacks a field or setter's value, unless its type is optional, or that has
 * a value under two aliases or for {@link UnsettableFields}. Jackson enforces required properties
 * only for the parameters of creators.
 */
final class RequiredFields extends ValueDeserializerModifier {
  /** {@code names} are the name of a property and then its aliases. */
  private record Property(List<String> names, boolean isRequired) {}

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    if (!(deserializer instanceof BeanDeserializerBase bean)) {
      return deserializer;
    }
    Predicate<SettableBeanProperty> isRequired = createRequirement(description);
    List<Property> properties = new ArrayList<>();
    bean.properties()
        .forEachRemaining(
            property -> {
              List<String> names = new ArrayList<>(List.of(property.getName()));
              property.findAliases(config).forEach(alias -> names.add(alias.getSimpleName()));
              if (isRequired.test(property) || names.size() > 1) {
                properties.add(new Property(names, isRequired.test(property)));
              }
            });
    Map<String, String> unsettableNames =
        UnsettableFields.listNames(description.get(), bean).stream()
            .collect(Collectors.toMap(name -> name, name -> name));
    return properties.isEmpty() && unsettableNames.isEmpty()
        ? deserializer
        : new CheckingDeserializer(bean, properties, unsettableNames);
  }

  /** An empty string decodes as null for most scalar types. */
  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      BeanDeserializerBuilder builder) {
    List<SettableBeanProperty> properties = new ArrayList<>();
    builder.getProperties().forEachRemaining(properties::add);
    properties.stream()
        .filter(createRequirement(description))
        .forEach(
            property -> builder.addOrReplaceProperty(JacksonInternals.rejectNulls(property), true));
    return builder;
  }

  private static Predicate<SettableBeanProperty> createRequirement(
      BeanDescription.Supplier description) {
    if (description.getBeanClass().isRecord()) {
      return _ -> false;
    }
    Set<String> optionalNames =
        description.get().findProperties().stream()
            .filter(RequiredFields::hasOptionalFieldOrGetter)
            .map(BeanPropertyDefinition::getName)
            .collect(Collectors.toSet());
    return property ->
        property.getMember() != null
            && isRequired(property.getMember())
            && !optionalNames.contains(property.getName());
  }

  private static boolean hasOptionalFieldOrGetter(BeanPropertyDefinition property) {
    return (property.hasField()
            && StrictJson.isOptional(property.getField().getAnnotated().getAnnotatedType()))
        || (property.hasGetter()
            && StrictJson.isOptional(property.getGetter().getAnnotated().getAnnotatedReturnType()));
  }

  private static boolean isRequired(AnnotatedMember member) {
    return Stream.of(
                JsonSetter.class, JsonUnwrapped.class, JsonBackReference.class, JacksonInject.class)
            .noneMatch(member::hasAnnotation)
        && switch (member.getMember()) {
          case Field field -> !StrictJson.isOptional(field.getAnnotatedType());
          case Method setter
              when !(member instanceof AnnotatedParameter) && setter.getParameterCount() == 1 ->
              !StrictJson.isOptional(setter.getAnnotatedParameterTypes()[0]);
          case null, default -> false;
        };
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    private final List<Property> properties;

    /** The keys have the prefixes of {@link JsonUnwrapped}, and the values do not. */
    private final Map<String, String> unsettableNames;

    CheckingDeserializer(
        ValueDeserializer<?> delegate,
        List<Property> properties,
        Map<String, String> unsettableNames) {
      super(delegate);
      this.unsettableNames = unsettableNames;
      this.properties = properties;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate, properties, unsettableNames);
    }

    @Override
    public ValueDeserializer<Object> unwrappingDeserializer(
        DeserializationContext context, NameTransformer transformer) {
      return new CheckingDeserializer(
          _delegatee.unwrappingDeserializer(context, transformer),
          properties.stream()
              .map(
                  property ->
                      new Property(
                          property.names().stream().map(transformer::transform).toList(),
                          property.isRequired()))
              .toList(),
          unsettableNames.entrySet().stream()
              .collect(
                  Collectors.toMap(
                      entry -> transformer.transform(entry.getKey()), Map.Entry::getValue)));
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      // After a type id, the parser is already inside the object.
      JsonToken token =
          parser.isExpectedStartObjectToken() ? parser.nextToken() : parser.currentToken();
      if (token != JsonToken.PROPERTY_NAME && token != JsonToken.END_OBJECT) {
        return super.deserialize(parser, context);
      }
      try (TokenBuffer buffer = context.bufferForInputBuffering(parser)) {
        // A name in another case is an unknown field, unless the class accepts it.
        Set<String> presentNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        List<String> sentNames = new ArrayList<>();
        Map<String, JsonNode> unsettableValues = new HashMap<>();
        buffer.writeStartObject();
        for (; token == JsonToken.PROPERTY_NAME; token = parser.nextToken()) {
          String name = parser.currentName();
          String unsettableName = unsettableNames.get(name);
          if (unsettableName != null) {
            parser.nextToken();
            unsettableValues.put(unsettableName, context.readTree(parser));
            continue;
          }
          buffer.copyCurrentStructure(parser);
          if (!parser.hasToken(JsonToken.VALUE_NULL)) {
            presentNames.add(name);
            sentNames.add(name);
          }
        }
        buffer.writeEndObject();
        for (Property property : properties) {
          List<String> names = property.names();
          if (names.size() > 1 && sentNames.stream().filter(names::contains).count() > 1) {
            throw new StreamReadException(
                parser,
                "duplicate field '%s' under the names %s".formatted(names.getFirst(), names));
          }
          if (property.isRequired() && names.stream().noneMatch(presentNames::contains)) {
            throw MismatchedInputException.from(parser, handledType(), "Missing required property")
                .prependPath(handledType(), names.getFirst());
          }
        }
        try (JsonParser copy = buffer.asParserOnFirstToken(context)) {
          Object decoded = super.deserialize(copy, context);
          if (!unsettableValues.isEmpty()) {
            UnsettableFields.checkValues(unsettableValues, decoded, parser);
          }
          return decoded;
        }
      }
    }
  }
}
