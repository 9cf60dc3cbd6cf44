package dev.pulsecache.determinism;

import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.util.Objects;
import java.util.stream.Stream;

/** Recognizes the classes and annotations of Jackson 2 and 3, neither of which may be linked. */
final class JacksonTypes {
  /** Stands for every setting that lets JSON select a class by its name. */
  static final String CLASS_ID_MEMBER = "com.fasterxml.jackson.annotation.JsonTypeInfo$Id.CLASS";

  /** Stands for every method that changes a mapper of Jackson 2. */
  static final String RECONFIGURATION_MEMBER =
      "com.fasterxml.jackson.databind.ObjectMapper.configure";

  private JacksonTypes() {}

  /** Returns whether an instance has a {@link MapperConfiguration}. */
  static boolean isConfigured(Class<?> type) {
    return listSupertypes(type)
        .filter(JacksonTypes::isJacksonClass)
        .map(Class::getSimpleName)
        .anyMatch(
            name ->
                name.matches("Object(Mapper|Reader|Writer)|MapperConfig|(Des|S)erializerFactory"));
  }

  /** Returns whether an instance's configuration can change after its first use. */
  static boolean isReconfigurable(Class<?> type) {
    return listSupertypes(type)
        .anyMatch(
            parent ->
                parent.getName().matches("com\\.fasterxml\\..*\\.(ObjectMapper|MapperConfig)"));
  }

  static boolean isJacksonClass(Class<?> type) {
    return type.getName().startsWith("tools.jackson.")
        || type.getName().startsWith("com.fasterxml.jackson.");
  }

  /** Includes {@code type} itself, and may repeat an interface. */
  static Stream<Class<?>> listSupertypes(Class<?> type) {
    return Stream.concat(
        Stream.of(type),
        Stream.concat(
                Stream.<Class<?>>ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .flatMap(JacksonTypes::listSupertypes));
  }

  /** Jackson keeps the serializers, converters and other extensions that it creates. */
  static boolean isExtension(Class<?> type) {
    return listSupertypes(type)
        .anyMatch(parent -> isJacksonClass(parent) && !parent.getName().endsWith("TypeReference"));
  }

  /** The configuration of such an object may make it read any field by reflection. */
  static boolean isMapper(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .filter(JacksonTypes::isJacksonClass)
        .anyMatch(parent -> parent.getSimpleName().matches("Object(Mapper|Writer)"));
  }

  /**
   * Returns Jackson's annotations on {@code type}, its supertypes, their members and parameters.
   */
  static Stream<Annotation> listAnnotations(Class<?> type) {
    return listSupertypes(type)
        .filter(parent -> parent.getClassLoader() != null)
        .flatMap(JacksonTypes::listElements)
        .flatMap(JacksonTypes::listOwnAnnotations);
  }

  private static Stream<AnnotatedElement> listElements(Class<?> type) {
    Stream<AnnotatedElement> executables =
        Stream.<Executable>concat(
                Stream.of(type.getDeclaredMethods()), Stream.of(type.getDeclaredConstructors()))
            .flatMap(code -> Stream.concat(Stream.of(code), Stream.of(code.getParameters())));
    return Stream.concat(
        Stream.concat(Stream.of(type), Stream.of(type.getDeclaredFields())), executables);
  }

  /** Includes the annotations in an application's annotation bundle. */
  static Stream<Annotation> listOwnAnnotations(AnnotatedElement element) {
    return Stream.of(element.getDeclaredAnnotations())
        .flatMap(
            annotation ->
                Stream.concat(
                    Stream.of(annotation), Stream.of(annotation.annotationType().getAnnotations())))
        .filter(annotation -> isJacksonClass(annotation.annotationType()));
  }
}
