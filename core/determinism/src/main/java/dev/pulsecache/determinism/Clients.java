package dev.pulsecache.determinism;

import dev.pulsecache.determinism.allowlist.Profile;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shareable objects whose text or JSON shows state that nothing tracks, such as a thread pool's
 * statistics or a logger's level. Every library accepts an {@code Object}, so cached code may hold
 * a client only as a client type: {@link Conversions} finds the instructions that lose that type,
 * and {@link #findUntypedClient} the shared objects that have lost it.
 */
final class Clients {
  /** The clients of the allowlist that show no state. */
  private static final Pattern STATELESS_TYPE =
      Pattern.compile(
          "java\\.(lang\\.(ThreadLocal|ScopedValue)|io\\.PrintStream)|.*\\.jackson\\..*"
              + "|.*\\.(Marker|AttributeKey|metamodel\\.\\w+|RestClient|WebClient)");

  /** The Spring starter accepts these without an entry, or they are supertypes of its clients. */
  private static final Pattern FURTHER_TYPE =
      Pattern.compile(
          "javax\\.sql\\.DataSource|jakarta\\.persistence\\.EntityManager"
              + "|org\\.apache\\.ibatis\\.session\\.SqlSession(Factory)?"
              + "|org\\.springframework\\..*(JdbcOperations|\\.PropertyResolver)");

  private static final ClassValue<Boolean> IS_CLIENT =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return computeIsClient(type, new HashSet<>());
        }
      };

  private Clients() {}

  /** Includes the application's classes whose text or JSON contains a client's. */
  static boolean isClient(Class<?> type) {
    return IS_CLIENT.get(type);
  }

  private static boolean computeIsClient(Class<?> type, Set<Class<?>> visitedTypes) {
    if (type.isHidden() || !visitedTypes.add(type)) {
      return false;
    } else if (!ApplicationCode.contains(type) || type.isInterface()) {
      return JacksonTypes.listSupertypes(type).map(Class::getName).anyMatch(Clients::isListed);
    }
    try {
      return Stream.concat(Stream.of(type.getSuperclass()), listPropertyTypes(type))
          .anyMatch(part -> computeIsClient(part, visitedTypes));
    } catch (LinkageError _) {
      return false; // Jackson could not inspect the class either.
    }
  }

  private static boolean isListed(String className) {
    return FURTHER_TYPE.matcher(className).matches()
        || (!STATELESS_TYPE.matcher(className).matches()
            && Stream.of(Profile.values())
                .anyMatch(profile -> Allowlists.getAllowlist(profile).containsClient(className)));
  }

  private static Stream<Class<?>> listPropertyTypes(Class<?> type) {
    boolean showsAllFields =
        type.isRecord() || JacksonTypes.listAnnotations(type).findAny().isPresent();
    return Stream.concat(
        listInstanceFields(type)
            .filter(field -> showsAllFields || Modifier.isPublic(field.getModifiers()))
            .map(Field::getType),
        Stream.of(type.getMethods())
            .filter(method -> method.getName().startsWith("get") && method.getParameterCount() == 0)
            .filter(method -> !Modifier.isStatic(method.getModifiers()))
            .map(Method::getReturnType));
  }

  private static Stream<Field> listInstanceFields(Class<?> type) {
    return Stream.of(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()));
  }

  /** Returns whether {@code value}, the content of {@code field}, is a client and the field not. */
  static boolean isUntyped(Field field, Object value) {
    return isClient(value.getClass()) && !isClient(field.getType());
  }

  /** Returns a client among the direct parts of an immutable container, record or lambda. */
  static @Nullable Object findUntypedClient(Object holder) {
    Stream<?> parts =
        switch (holder) {
          case Collection<?> elements -> elements.stream();
          case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
          case Optional<?> optional -> optional.stream();
          case Map.Entry<?, ?> entry -> Stream.of(entry.getKey(), entry.getValue());
          default ->
              listInstanceFields(holder.getClass())
                  .filter(field -> !isClient(field.getType()) && field.trySetAccessible())
                  .map(field -> FieldAccess.readValue(field, holder));
        };
    return parts
        .filter(Objects::nonNull)
        .filter(part -> isClient(part.getClass()))
        .findFirst()
        .orElse(null);
  }

  /** Returns null if a declaration permits {@code user} to lose the type of a client. */
  static @Nullable Violation findViolation(CodePolicy policy, String user, Class<?> clientType) {
    String member = clientType.getName() + ".toString";
    if (policy.trustsMember(member)) {
      return null;
    }
    return new Violation(
        Violation.Kind.UNLISTED_CALL,
        member,
        "%s uses a %s as another type, so its text or JSON, which shows untracked state, may reach the result. %s"
            .formatted(user, clientType.getName(), policy.profile.describeDeclaration(member)));
  }
}
