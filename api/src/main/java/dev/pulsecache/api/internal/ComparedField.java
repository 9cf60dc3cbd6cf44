package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import dev.pulsecache.api.Derived;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * A field that must read back as it was written: any that is not transient, {@link Derived} or
 * ignored by an annotation of its own. Jackson's list of ignored names would also include read-only
 * fields, and those that only share their name with an ignored helper method.
 *
 * @param ignoredNames the JSON names that the field's annotation omits from its value
 */
record ComparedField(Field field, String jsonName, JavaType type, Set<String> ignoredNames) {
  private static final ClassValue<List<ComparedField>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<ComparedField> computeValue(Class<?> type) {
          return inspectClass(type);
        }
      };

  /** Like {@link #listFields}, but includes those that are not compared. */
  static List<Field> listInstanceFields(Class<?> type) {
    return Stream.<Class<?>>iterate(
            type, owner -> owner != null && !isJdkClass(owner), Class::getSuperclass)
        .flatMap(owner -> Stream.of(owner.getDeclaredFields()))
        .filter(field -> !Modifier.isStatic(field.getModifiers()) && !field.isSynthetic())
        .toList();
  }

  /** Returns the fields of {@code type} and its superclasses, except those of the JDK. */
  static List<ComparedField> listFields(Class<?> type) {
    return FIELDS.get(type);
  }

  static boolean isJdkClass(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
  }

  static JavaType resolveType(Field field, JavaType ownerType) {
    return CanonicalJson.MAPPER
        .getTypeFactory()
        .resolveMemberType(
            field.getGenericType(),
            ownerType.findSuperType(field.getDeclaringClass()).getBindings());
  }

  @Nullable Object getValue(Object owner) {
    return getValue(field, owner);
  }

  static @Nullable Object getValue(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError(field + " is not accessible", e);
    }
  }

  private static List<ComparedField> inspectClass(Class<?> type) {
    JavaType javaType = CanonicalJson.MAPPER.constructType(type);
    BeanDescription description = JacksonInternals.describeEncoding(javaType);
    Map<String, BeanPropertyDefinition> properties = new HashMap<>();
    description
        .findProperties()
        .forEach(property -> properties.put(property.getInternalName(), property));
    Set<String> ignoredNames =
        getIgnoredNames(description.getClassInfo().getAnnotation(JsonIgnoreProperties.class));
    List<ComparedField> fields = new ArrayList<>();
    for (Field field : listInstanceFields(type)) {
      BeanPropertyDefinition property = properties.get(field.getName());
      String jsonName = property == null ? field.getName() : property.getName();
      if (ignoredNames.contains(jsonName)
          || isIgnored(field, description)
          || !field.trySetAccessible()) {
        continue;
      }
      AnnotatedMember accessor = property == null ? null : property.getAccessor();
      JsonIgnoreProperties ignorals =
          accessor == null ? null : accessor.getAnnotation(JsonIgnoreProperties.class);
      fields.add(
          new ComparedField(
              field, jsonName, resolveType(field, javaType), getIgnoredNames(ignorals)));
    }
    return List.copyOf(fields);
  }

  private static Set<String> getIgnoredNames(@Nullable JsonIgnoreProperties annotation) {
    return JsonIgnoreProperties.Value.from(annotation).findIgnoredForSerialization();
  }

  private static boolean isIgnored(Field field, BeanDescription description) {
    if (Modifier.isTransient(field.getModifiers())
        || field.isAnnotationPresent(Derived.class)
        || field.isAnnotationPresent(JsonIgnore.class)
        || field.getType().isAnnotationPresent(JsonIgnoreType.class)) {
      return true;
    }
    for (AnnotatedMethod method : description.getClassInfo().memberMethods()) {
      if (method.hasAnnotation(JsonIgnore.class) && isAccessor(method, field)) {
        return true;
      }
    }
    return false;
  }

  static boolean isAccessor(AnnotatedMethod method, Field field) {
    if (field.getDeclaringClass().isRecord()) {
      return method.getName().equals(field.getName());
    }
    Class<?> valueType =
        method.getParameterCount() == 1 ? method.getRawParameterType(0) : method.getRawType();
    return valueType.isAssignableFrom(field.getType())
        && Stream.of("", "get", "is", "set")
            .anyMatch(prefix -> method.getName().equalsIgnoreCase(prefix + field.getName()));
  }
}
