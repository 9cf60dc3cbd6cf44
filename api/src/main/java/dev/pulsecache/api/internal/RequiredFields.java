package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonSetter;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
    List<List<String>> requiredNames = new ArrayList<>();
    bean.properties()
        .forEachRemaining(
            property -> {
              if (isRequired(property.getMember())) {
                List<String> names = new ArrayList<>(List.of(property.getName()));
                property.findAliases(config).forEach(alias -> names.add(alias.getSimpleName()));
                requiredNames.add(names);
              }
            });
    return requiredNames.isEmpty() ? deserializer : new CheckingDeserializer(bean, requiredNames);
  }

  private static boolean isRequired(AnnotatedMember member) {
    return !member.hasAnnotation(JsonSetter.class)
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
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      // After a type id, the parser is already inside the object.
      JsonToken token =
          parser.isExpectedStartObjectToken() ? parser.nextToken() : parser.currentToken();
      if (token != JsonToken.PROPERTY_NAME && token != JsonToken.END_OBJECT) {
        return super.deserialize(parser, context);
      }
      try (TokenBuffer buffer = context.bufferForInputBuffering(parser)) {
        Set<String> presentNames = new HashSet<>();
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
          if (Collections.disjoint(names, presentNames)) {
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
