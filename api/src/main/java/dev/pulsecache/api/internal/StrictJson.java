package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;
import tools.jackson.databind.util.StdDateFormat;

/**
 * The Jackson configuration for input from clients and operators. It refuses whatever Jackson would
 * drop, default or guess: unknown, duplicate, missing and null fields, and ambiguous scalars.
 */
final class StrictJson {
  static final JsonMapper MAPPER =
      CanonicalJson.createBuilder(new JsonFactory())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .withCoercionConfig(
              LogicalType.Boolean,
              config -> config.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail))
          // By default, a java.util.Date of February 30 becomes March 2.
          .defaultDateFormat(new StdDateFormat().withLenient(false))
          .annotationIntrospector(new RequiredParameters())
          .addModule(
              new SimpleModule("pulse-strict-json").setDeserializerModifier(new StrictScalars()))
          .addModule(
              new SimpleModule("pulse-bounded-numbers")
                  .setDeserializerModifier(new BoundedNumbers()))
          .addModule(
              new SimpleModule("pulse-required-fields")
                  .setDeserializerModifier(new RequiredFields()))
          .addModule(
              new SimpleModule("pulse-derived-fields").setDeserializerModifier(new DerivedFields()))
          .build();

  private static final Set<Type> OPTIONAL_CLASSES =
      Set.of(
          Optional.class, OptionalInt.class, OptionalLong.class, OptionalDouble.class, Void.class);

  private StrictJson() {}

  /** Returns whether a value of {@code type} may be missing or null. */
  static boolean isOptional(AnnotatedType type) {
    Type rawType =
        type.getType() instanceof ParameterizedType generic ? generic.getRawType() : type.getType();
    return type.isAnnotationPresent(Nullable.class) || OPTIONAL_CLASSES.contains(rawType);
  }

  private static boolean hasOptionalElements(AnnotatedType type) {
    AnnotatedType[] elementTypes =
        switch (type) {
          case AnnotatedParameterizedType generic -> generic.getAnnotatedActualTypeArguments();
          case AnnotatedArrayType array ->
              new AnnotatedType[] {array.getAnnotatedGenericComponentType()};
          default -> new AnnotatedType[0];
        };
    return Arrays.stream(elementTypes)
        .anyMatch(
            element ->
                isOptional(element)
                    || element.getType() == Object.class
                    || hasOptionalElements(element));
  }

  /** Accepts the output of getters that have no setter, so that whatever is encoded is valid. */
  private static final class DerivedFields extends ValueDeserializerModifier {
    @Override
    public BeanDeserializerBuilder updateBuilder(
        DeserializationConfig config,
        BeanDescription.Supplier description,
        BeanDeserializerBuilder builder) {
      JacksonInternals.describeEncoding(description.getType()).findProperties().stream()
          .filter(property -> !builder.hasProperty(property.getFullName()))
          .forEach(property -> builder.addIgnorable(property.getName()));
      return builder;
    }
  }

  /** Makes each parameter of a creator required and non-null unless its type is optional. */
  private static final class RequiredParameters extends JacksonAnnotationIntrospector {
    @Override
    public Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
      AnnotatedType type = findParameterType(config, member);
      return (type != null && !isOptional(type))
          ? Boolean.TRUE
          : super.hasRequiredMarker(config, member);
    }

    @Override
    public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated member) {
      AnnotatedType type = findParameterType(config, member);
      if (type == null) {
        return refusesNullElements(member)
            ? JsonSetter.Value.forContentNulls(Nulls.FAIL)
            : super.findSetterInfo(config, member);
      }
      return JsonSetter.Value.construct(
          isOptional(type) ? Nulls.DEFAULT : Nulls.FAIL,
          hasOptionalElements(type) ? Nulls.DEFAULT : Nulls.FAIL);
    }

    /** Returns whether {@code member} is a field or setter whose elements are not optional. */
    private static boolean refusesNullElements(Annotated member) {
      return !member.hasAnnotation(JsonSetter.class)
          && switch (member) {
            case AnnotatedField field ->
                !hasOptionalElements(field.getAnnotated().getAnnotatedType());
            case AnnotatedMethod setter when setter.getParameterCount() == 1 ->
                !hasOptionalElements(setter.getAnnotated().getAnnotatedParameterTypes()[0]);
            default -> false;
          };
    }

    /**
     * The compiler copies a component's {@link JsonIgnore} to its accessor, not to the parameter.
     */
    private static boolean isIgnoredComponent(AnnotatedParameter parameter) {
      RecordComponent[] components = parameter.getDeclaringClass().getRecordComponents();
      return components != null
          && parameter.getIndex() < components.length
          && components[parameter.getIndex()].getAccessor().isAnnotationPresent(JsonIgnore.class);
    }

    /** Returns null unless {@code member} is a parameter with no rule of its own for absence. */
    private @Nullable AnnotatedType findParameterType(MapperConfig<?> config, Annotated member) {
      if (!(member instanceof AnnotatedParameter parameter)
          || hasIgnoreMarker(config, parameter)
          || isIgnoredComponent(parameter)
          || parameter.hasAnnotation(JsonSetter.class)
          || Boolean.TRUE.equals(hasAnySetter(config, parameter))
          || findUnwrappingNameTransformer(config, parameter) != null) {
        return null;
      }
      var creator = (Executable) parameter.getOwner().getMember();
      // A compact constructor can lose the type annotations of the record's components.
      RecordComponent[] components = creator.getDeclaringClass().getRecordComponents();
      boolean isCanonical =
          components != null
              && creator instanceof Constructor<?>
              && Arrays.equals(
                  creator.getParameterTypes(),
                  Arrays.stream(components).map(RecordComponent::getType).toArray());
      return isCanonical
          ? components[parameter.getIndex()].getAnnotatedType()
          : creator.getParameters()[parameter.getIndex()].getAnnotatedType();
    }
  }
}
