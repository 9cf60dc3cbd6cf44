package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;

/** Collects the fields of one value that are ignored on output, but accepted on input. */
final class WriteOnlyFields {
  private record Entry(Field field, Object written, @Nullable Object read) {}

  private static final ClassValue<Set<String>> FIELD_NAMES =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          return findFieldNames(CanonicalJson.MAPPER.constructType(type));
        }
      };

  private final List<Entry> entries = new ArrayList<>();

  /** Returns whether the class of the ignored {@code field} accepts it on input. */
  static boolean isWriteOnly(Field field, Class<?> ownerClass) {
    return !Modifier.isTransient(field.getModifiers())
        && !field.getType().isAnnotationPresent(JsonIgnoreType.class)
        && FIELD_NAMES.get(ownerClass).contains(field.getName());
  }

  void addField(Field field, Object writtenOwner, Object readOwner) {
    Object written = ComparedField.getValue(field, writtenOwner);
    if (written != null) {
      entries.add(new Entry(field, written, ComparedField.getValue(field, readOwner)));
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if a field does not read back, unless it is a back
   * reference to one of {@code encodedObjects}, an identity set.
   */
  void checkNoValueLost(Set<Object> encodedObjects) {
    for (Entry entry : entries) {
      JavaType type = CanonicalJson.MAPPER.constructType(entry.field.getType());
      if (listElements(entry.written).stream().noneMatch(encodedObjects::contains)
          && new ValueComparator(_ -> {}).findDifference(entry.written, entry.read, type) != null) {
        throw new IllegalArgumentException(
            ("%s.%s is ignored on output, so the callee would not receive its value; pass it in a"
                    + " field that is encoded, or clear it before the call")
                .formatted(entry.field.getDeclaringClass().getName(), entry.field.getName()));
      }
    }
  }

  private static Collection<?> listElements(Object value) {
    return switch (value) {
      case Collection<?> elements -> elements;
      case Map<?, ?> map -> map.values();
      case Optional<?> optional -> optional.stream().toList();
      default -> List.of(value);
    };
  }

  private static Set<String> findFieldNames(JavaType type) {
    BeanDescription input =
        CanonicalJson.MAPPER._deserializationContext().introspectBeanDescription(type);
    BeanDescription output =
        CanonicalJson.MAPPER._serializationContext().introspectBeanDescription(type);
    var ignorals =
        JsonIgnoreProperties.Value.from(
            input.getClassInfo().getAnnotation(JsonIgnoreProperties.class));
    Set<String> excludedNames = new HashSet<>();
    for (var property : output.findProperties()) {
      if (property.couldSerialize()
          && !ignorals.findIgnoredForSerialization().contains(property.getName())) {
        excludedNames.add(property.getName());
      }
    }
    excludedNames.addAll(ignorals.findIgnoredForDeserialization());
    Set<String> fieldNames = new HashSet<>();
    for (var property : input.findProperties()) {
      String name = property.getName();
      if (!excludedNames.contains(name)
          && (ignorals.getIgnored().contains(name)
              || (property.couldDeserialize()
                  && !input.getIgnoredPropertyNames().contains(name)))) {
        fieldNames.add(property.getInternalName());
      }
    }
    return Set.copyOf(fieldNames);
  }
}
