package dev.pulsecache.api.internal;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.pulsecache.api.internal.PlainType.RecordOf;
import dev.pulsecache.api.internal.PlainType.Scalar;
import java.lang.annotation.Annotation;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.ser.bean.BeanSerializerBase;

/** Decides whether a type is a {@link PlainType}. One instance serves one type. */
final class PlainTypes {
  /**
   * What holds for every value of a plain type.
   *
   * @param isDeeplyImmutable whether no part of a decoded value can be modified
   */
  record Facts(PlainType type, boolean containsMap, boolean isDeeplyImmutable) {}

  private final Map<JavaType, RecordOf> records = new HashMap<>();
  private boolean containsMap;
  private boolean isDeeplyImmutable = true;

  private PlainTypes() {}

  /** Returns null if {@code type} is not plain. */
  static @Nullable Facts findFacts(JavaType type) {
    var inspector = new PlainTypes();
    PlainType plain = inspector.visitType(type);
    return plain == null
        ? null
        : new Facts(plain, inspector.containsMap, inspector.isDeeplyImmutable);
  }

  private @Nullable PlainType visitType(JavaType javaType) {
    Class<?> type = MethodType.methodType(javaType.getRawClass()).wrap().returnType();
    if (PlainScalars.isScalarClass(type) || (type.isEnum() && !hasMappingAnnotation(type))) {
      isDeeplyImmutable &= !type.isArray();
      return new Scalar(type);
    }
    if (type.isRecord()) {
      return visitRecord(javaType);
    }
    PlainType content =
        Set.of(List.class, Set.class, Map.class, Optional.class).contains(type)
            ? visitType(javaType.getContentType())
            : null;
    if (content == null) {
      return null;
    }
    if (type == Map.class) {
      containsMap = true;
      return visitType(javaType.getKeyType()) instanceof Scalar key
          ? new PlainType.MapOf(key, content)
          : null;
    }
    if (type == Optional.class) {
      return content.isLossless(null) ? new PlainType.OptionalOf(content) : null;
    }
    return new PlainType.CollectionOf(content, type == Set.class);
  }

  private @Nullable PlainType visitRecord(JavaType javaType) {
    if (records.containsKey(javaType)) {
      return records.get(javaType);
    }
    Class<?> type = javaType.getRawClass();
    List<ComparedField> fields = ComparedField.listFields(type);
    if (fields.size() != type.getRecordComponents().length
        || hasMappingAnnotation(type)
        || !encodesExactlyComponents(javaType)) {
      return null;
    }
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(RecordBytecode.listComponentTypes(type));
      constructor.setAccessible(true);
      var plain = new RecordOf(constructor);
      records.put(javaType, plain);
      for (RecordComponent component : type.getRecordComponents()) {
        Field field = type.getDeclaredField(component.getName());
        PlainType componentType = visitType(ComparedField.resolveType(field, javaType));
        if (componentType == null) {
          return null;
        }
        Method accessor = component.getAccessor();
        field.setAccessible(true);
        accessor.setAccessible(true);
        plain.addComponent(new PlainType.Component(field, accessor, componentType));
        // Another constructor may replace an unmodifiable argument by a mutable copy.
        isDeeplyImmutable &= plain.isTransparent || componentType instanceof Scalar;
      }
      return plain;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type + " lacks a member that every record has", e);
    }
  }

  /** Returns false if a getter adds or replaces a property, or an interface changes the mapping. */
  private static boolean encodesExactlyComponents(JavaType type) {
    Set<String> names =
        Arrays.stream(type.getRawClass().getRecordComponents())
            .map(RecordComponent::getName)
            .collect(toSet());
    List<BeanPropertyDefinition> properties =
        JacksonInternals.describeEncoding(type).findProperties().stream()
            .filter(BeanPropertyDefinition::couldSerialize)
            .toList();
    return properties.size() == names.size()
        && TypeInspector.listDroppedNames(type).stream().noneMatch(names::contains)
        && properties.stream()
            .allMatch(
                property ->
                    names.contains(property.getName())
                        && property.getAccessor().getName().equals(property.getName()))
        && (Object) JacksonInternals.createEncodingContext().findValueSerializer(type)
            instanceof BeanSerializerBase
        && (Object)
                JacksonInternals.createDecodingContext().findNonContextualValueDeserializer(type)
            instanceof BeanDeserializerBase;
  }

  /** A plain record may list removed fields, and may have ignored helper methods. */
  private static boolean hasMappingAnnotation(Class<?> type) {
    List<Executable> executables =
        Stream.<Executable>concat(
                Stream.of(type.getDeclaredMethods()), Stream.of(type.getDeclaredConstructors()))
            .toList();
    Stream<AnnotatedElement> members =
        Stream.of(
                Stream.of(type.getDeclaredFields()),
                executables.stream(),
                executables.stream().flatMap(member -> Stream.of(member.getParameters())))
            .flatMap(elements -> elements);
    return hasJacksonAnnotation(type, JsonIgnoreProperties.class)
        || members.anyMatch(member -> hasJacksonAnnotation(member, JsonIgnore.class))
        || Stream.of(type.getInterfaces()).anyMatch(PlainTypes::hasMappingAnnotation);
  }

  private static boolean hasJacksonAnnotation(AnnotatedElement element, Class<?> permittedType) {
    return Stream.of(element.getAnnotations())
        .map(Annotation::annotationType)
        .anyMatch(
            type ->
                type != permittedType
                    && (type.isAnnotationPresent(JacksonAnnotation.class)
                        || type.isAnnotationPresent(JacksonAnnotationsInside.class)));
  }
}
