package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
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
 * Refuses a request that lacks a field or setter's value, unless its type is optional. Jackson
 * enforces required properties only for the parameters of creators.
 */
final class RequiredFields extends ValueDeserializerModifier {
  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    if (!(deserializer instanceof BeanDeserializerBase bean)
        || description.getBeanClass().isRecord()) {
      return deserializer;
    }
    Set<String> optionalNames =
        description.get().findProperties().stream()
            .filter(RequiredFields::hasOptionalFieldOrGetter)
            .map(BeanPropertyDefinition::getName)
            .collect(Collectors.toSet());
    List<List<String>> requiredNames = new ArrayList<>();
    bean.properties()
        .forEachRemaining(
            property -> {
              if (isRequired(property.getMember()) && !optionalNames.contains(property.getName())) {
                List<String> names = new ArrayList<>(List.of(property.getName()));
                property.findAliases(config).forEach(alias -> names.add(alias.getSimpleName()));
                requiredNames.add(names);
              }
            });
    return requiredNames.isEmpty() ? deserializer : new CheckingDeserializer(bean, requiredNames);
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
    /** For each required property, its name and then its aliases. */
    private final List<List<String>> requiredNames;

    CheckingDeserializer(ValueDeserializer<?> delegate, List<List<String>> requiredNames) {
      super(delegate);
      this.requiredNames = requiredNames;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate, requiredNames);
    }

    @Override
    public ValueDeserializer<Object> unwrappingDeserializer(
        DeserializationContext context, NameTransformer transformer) {
      return new CheckingDeserializer(
          _delegatee.unwrappingDeserializer(context, transformer),
          requiredNames.stream()
              .map(names -> names.stream().map(transformer::transform).toList())
              .toList());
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
        buffer.writeStartObject();
        for (; token == JsonToken.PROPERTY_NAME; token = parser.nextToken()) {
          String name = parser.currentName();
          buffer.copyCurrentStructure(parser);
          if (!parser.hasToken(JsonToken.VALUE_NULL)) {
            presentNames.add(name);
          }
        }
        buffer.writeEndObject();
        for (List<String> names : requiredNames) {
          if (names.stream().noneMatch(presentNames::contains)) {
            throw MismatchedInputException.from(parser, handledType(), "Missing required property")
                .prependPath(handledType(), names.getFirst());
          }
        }
        try (JsonParser copy = buffer.asParserOnFirstToken(context)) {
          return super.deserialize(copy, context);
        }
      }
    }
  }
}
