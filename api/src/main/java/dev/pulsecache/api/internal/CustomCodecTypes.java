package dev.pulsecache.api.internal;

import static java.util.stream.Collectors.toSet;

import dev.pulsecache.api.Codec;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/** Finds the fingerprint of a custom codec's type, from the codec's class or else from a value. */
final class CustomCodecTypes {
  private static final ClassValue<OptionalLong> FINGERPRINTS_BY_CODEC_CLASS =
      new ClassValue<>() {
        @Override
        protected OptionalLong computeValue(Class<?> codecClass) {
          JavaType type = findTypeArgument(codecClass);
          return type == null
              ? OptionalLong.empty()
              : OptionalLong.of(Fingerprints.computeFingerprint(type, /* isJson= */ false));
        }
      };

  private static final ClassValue<Long> FINGERPRINTS_BY_VALUE_CLASS =
      new ClassValue<>() {
        @Override
        protected Long computeValue(Class<?> valueClass) {
          return Fingerprints.computeFingerprint(
              CanonicalJson.MAPPER.constructType(findSealedRoot(valueClass)), /* isJson= */ false);
        }
      };

  private CustomCodecTypes() {}

  /** Returns nothing if the class of {@code codec} is generic in the type that it encodes. */
  static OptionalLong findFingerprint(Codec<?> codec) {
    return FINGERPRINTS_BY_CODEC_CLASS.get(codec.getClass());
  }

  /** Returns the same fingerprint for all classes of one sealed hierarchy. */
  static long getFingerprint(Class<?> valueClass) {
    return FINGERPRINTS_BY_VALUE_CLASS.get(valueClass);
  }

  /** Returns the application's classes that the type of {@code codec} or {@code value} declares. */
  static Set<Class<?>> listClasses(Codec<?> codec, @Nullable Object value) {
    return Stream.concat(
            Stream.ofNullable(findTypeArgument(codec.getClass())),
            streamClasses(value)
                .map(CustomCodecTypes::findSealedRoot)
                .distinct()
                .map(CanonicalJson.MAPPER::constructType))
        .flatMap(type -> TypeGraph.listClasses(type).stream())
        .collect(toSet());
  }

  /** Returns the objects in a collection, map or {@code Optional}, or null for any other value. */
  static @Nullable Stream<?> streamContent(Object value) {
    return switch (value) {
      case Collection<?> elements -> elements.stream();
      case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
      case Optional<?> optional -> optional.stream();
      default -> null;
    };
  }

  /** Returns the fingerprints of {@code value} or, if it is a container, of its content. */
  static Stream<Long> streamFingerprints(@Nullable Object value) {
    return streamClasses(value).map(CustomCodecTypes::getFingerprint);
  }

  private static Stream<Class<?>> streamClasses(@Nullable Object value) {
    if (value == null) {
      return Stream.empty();
    }
    Stream<?> content = streamContent(value);
    return content == null
        ? Stream.of(value.getClass())
        : content.flatMap(CustomCodecTypes::streamClasses);
  }

  static @Nullable JavaType findTypeArgument(Class<?> codecClass) {
    // Jackson would replace a variable by its bound.
    if (Stream.concat(
            Stream.ofNullable(codecClass.getGenericSuperclass()),
            Stream.of(codecClass.getGenericInterfaces()))
        .anyMatch(CustomCodecTypes::hasVariable)) {
      return null;
    }
    JavaType type =
        CanonicalJson.MAPPER
            .constructType(codecClass)
            .findSuperType(Codec.class)
            .containedTypeOrUnknown(0);
    return type.isJavaLangObject() ? null : type;
  }

  private static boolean hasVariable(Type type) {
    return switch (type) {
      case TypeVariable<?> _ -> true;
      case ParameterizedType generic ->
          Stream.of(generic.getActualTypeArguments()).anyMatch(CustomCodecTypes::hasVariable);
      case GenericArrayType array -> hasVariable(array.getGenericComponentType());
      case WildcardType wildcard -> hasVariable(wildcard.getUpperBounds()[0]);
      default -> false;
    };
  }

  /** An enum whose constants have bodies is sealed too. */
  private static Class<?> findSealedRoot(Class<?> type) {
    return Stream.concat(
            Stream.<Class<?>>ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
        .filter(supertype -> supertype.isSealed() && TypeGraph.isApplicationClass(supertype))
        .findFirst()
        .<Class<?>>map(CustomCodecTypes::findSealedRoot)
        .orElse(type);
  }
}
