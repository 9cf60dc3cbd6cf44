package dev.pulsecache.determinism;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Scan;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.internal.JsonCodec;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The permitted objects that create instances of a type by reflection. */
final class TypeTokens {
  /** They lead from Jackson's readers and types, and from Spring's row mappers, to classes. */
  private static final Set<String> ACCESSOR_NAMES =
      Set.of(
          "getValueType",
          "getRawClass",
          "getContentType",
          "getBindings",
          "getTypeParameters",
          "getMappedClass");

  private static final ClassValue<List<Method>> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
          return JacksonTypes.isJacksonClass(type)
                  || type.getName().startsWith("org.springframework.jdbc.core.")
              ? Stream.of(type.getMethods())
                  .filter(method -> ACCESSOR_NAMES.contains(method.getName()))
                  .filter(method -> method.getParameterCount() == 0 && !method.isBridge())
                  .filter(method -> !Modifier.isStatic(method.getModifiers()))
                  .toList()
              : List.of();
        }
      };

  private TypeTokens() {}

  /**
   * Returns the classes and further tokens that {@code token} names. A codec outside the
   * application names its own class, because the runtime calls it.
   */
  static List<?> listParts(Object token) {
    return switch (token) {
      case Table<?> table -> List.of(table.getCodec());
      case Key<?> key -> List.of(key.getTable());
      case Scan<?> scan -> List.of(scan.prefix());
      case Endpoint<?, ?> endpoint ->
          List.of(endpoint.getRequestCodec(), endpoint.getResponseCodec());
      case JsonCodec<?> codec -> List.of(codec.getType().getRawClass());
      case Codec<?> codec when !ApplicationCode.contains(codec.getClass()) ->
          List.of(codec.getClass());
      default -> {
        List<Method> accessors = ACCESSORS.get(token.getClass());
        yield accessors.isEmpty()
            ? List.of()
            : accessors.stream()
                .flatMap(accessor -> Stream.ofNullable(callAccessor(accessor, token)))
                .flatMap(part -> part instanceof List<?> parts ? parts.stream() : Stream.of(part))
                .toList();
      }
    };
  }

  static @Nullable Object callAccessor(Method accessor, Object receiver) {
    try {
      accessor.trySetAccessible();
      return accessor.invoke(receiver);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call " + accessor, e);
    }
  }
}
