package dev.pulsecache.determinism;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the configuration of a Jackson mapper, reader or writer adds to Jackson's own behavior. It
 * follows every field of Jackson's objects other than caches, so it needs no list of the extension
 * points. Immutable after construction.
 */
final class MapperConfiguration {
  /** The fields, or types of fields, whose content depends on what the mapper has processed. */
  private static final Pattern CACHE =
      Pattern.compile(
          "(?i).*(cache|LRUMap|symbol|recycler).*"
              + "|_(root(Deserializers?|Names)|knownSerializers|prefetch|savedBuilderState)");

  private static final Pattern TRUSTED_CLASS =
      Pattern.compile("(org\\.springframework|kotlin|dev\\.pulsecache\\.api)\\..*");

  private static final Set<String> ROOT_FIELD_NAMES =
      Set.of("_config", "_serializerFactory", "_factory", "_injectableValues");
  private static final Set<String> DEFAULT_FIELD_LEVELS = Set.of("PUBLIC_ONLY", "NONE", "DEFAULT");

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
              .filter(JacksonTypes::isJacksonClass)
              .flatMap(parent -> Stream.of(parent.getDeclaredFields()))
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .filter(field -> !field.getType().isPrimitive())
              .filter(field -> !CACHE.matcher(field.getName()).matches())
              .filter(field -> !CACHE.matcher(field.getType().getSimpleName()).matches())
              .filter(Field::trySetAccessible)
              .toList();
        }
      };

  /** The classes of other libraries' extensions, and those that mix-ins and modules name. */
  final Set<Class<?>> namedClasses = new LinkedHashSet<>();

  /** The application's lambdas, attributes and updated values, whose reads have no hook. */
  final List<Object> sharedValues = new ArrayList<>();

  /** The declarations that every run needs. */
  final Set<String> unlistedSettings = new LinkedHashSet<>();

  /** The declarations for the settings through which Jackson may read a private field. */
  final Set<String> visibilitySettings = new LinkedHashSet<>();

  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * Returns the configuration, the factory and the injected values of one serialization or
   * deserialization.
   */
  static List<Object> listRoots(Object context) {
    return FIELDS.get(context.getClass()).stream()
        .filter(field -> ROOT_FIELD_NAMES.contains(field.getName()))
        .flatMap(field -> Stream.ofNullable(FieldAccess.readValue(field, context)))
        .toList();
  }

  MapperConfiguration(Object root) {
    if (JacksonTypes.isReconfigurable(root.getClass())) {
      unlistedSettings.add(JacksonTypes.RECONFIGURATION_MEMBER);
    }
    visitObject(root);
  }

  private void visitObject(@Nullable Object object) {
    if (object == null || object instanceof Enum || !visited.add(object)) {
      return;
    }
    switch (object) {
      case Class<?> type -> addClass(type);
      case Object[] elements -> Arrays.asList(elements).forEach(this::visitObject);
      case Collection<?> elements -> visitObject(elements.toArray());
      case Map<?, ?> map -> {
        visitObject(map.keySet());
        visitObject(map.values());
      }
      default -> visitExtension(object);
    }
  }

  private void visitExtension(Object object) {
    Class<?> type = object.getClass();
    if (!ApplicationCode.contains(type)) {
      addClass(type);
    } else if (type.isHidden()) {
      sharedValues.add(object);
    } else if (JacksonTypes.listSupertypes(type)
        .anyMatch(
            parent -> parent.getSimpleName().matches("AnnotationIntrospector|MixInResolver"))) {
      visibilitySettings.add(type.getName() + ".*");
    }
    // Jackson's own implementations keep the application's collections and values without a copy.
    if (!FIELDS.get(type).isEmpty()
        && JacksonTypes.listSupertypes(type)
            .anyMatch(
                parent -> parent.getSimpleName().matches("InjectableValues|FilterProvider"))) {
      unlistedSettings.add(type.getName() + ".*");
    }
    for (Field field : FIELDS.get(type)) {
      Object value = FieldAccess.readValue(field, object);
      if (value != null) {
        checkSetting(field.getName(), value);
        visitObject(value);
      }
    }
  }

  private void checkSetting(String fieldName, Object value) {
    switch (fieldName) {
      case "_defaultTyper", "_typeResolverBuilder" ->
          unlistedSettings.add(JacksonTypes.CLASS_ID_MEMBER);
      case "_valueToUpdate" -> sharedValues.add(value);
      case "_shared" -> {
        if (value instanceof Map<?, ?> attributes) {
          attributes.values().stream().filter(Objects::nonNull).forEach(sharedValues::add);
        }
      }
      case "_fieldMinLevel", "_fieldVisibility" -> {
        if (!DEFAULT_FIELD_LEVELS.contains(value.toString())) {
          visibilitySettings.add("com.fasterxml.jackson.annotation.JsonAutoDetect.fieldVisibility");
        }
      }
      case "_localMixIns" -> {
        for (Object mixIn : ((Map<?, ?>) value).values()) {
          if (mixIn instanceof Class<?> type && ApplicationCode.contains(type)) {
            visibilitySettings.add(type.getName() + ".*");
          }
        }
      }
      default -> {}
    }
  }

  private void addClass(Class<?> type) {
    if (ApplicationCode.contains(type)
        || !(ApplicationCode.isJdkClass(type)
            || JacksonTypes.isJacksonClass(type)
            || TRUSTED_CLASS.matcher(type.getName()).matches())) {
      namedClasses.add(type);
    }
  }
}
