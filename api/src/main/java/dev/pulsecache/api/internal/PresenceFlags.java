package dev.pulsecache.api.internal;

import java.lang.reflect.Field;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.exc.InvalidDefinitionException;

/**
 * The flags in a patch's ignored fields that record which JSON properties were given. They are
 * found once per class, by decoding an instance with and without each property.
 */
final class PresenceFlags {
  /** A boolean's value, the index of a bit, or a name in a collection. */
  private record Flag(Field field, Object element) {
    boolean isSet(Object owner) {
      return streamElements(field, owner).anyMatch(element::equals);
    }
  }

  private static final ClassValue<AtomicReference<@Nullable Map<String, Set<Flag>>>> FLAGS =
      new ClassValue<>() {
        @Override
        protected AtomicReference<@Nullable Map<String, Set<Flag>>> computeValue(Class<?> type) {
          return new AtomicReference<>(
              ComparedField.listIgnoredFields(type).isEmpty() ? Map.of() : null);
        }
      };

  private PresenceFlags() {}

  /** Returns whether {@code patch} was given the property, or null if it does not record that. */
  static @Nullable Boolean findPresence(Object patch, String jsonName) {
    Set<Flag> flags = getFlagsByName(patch).get(jsonName);
    return flags == null ? null : flags.stream().allMatch(flag -> flag.isSet(patch));
  }

  static boolean haveEqualFlags(Object written, Object read) {
    return getFlagsByName(written).values().stream()
        .flatMap(Set::stream)
        .allMatch(flag -> flag.isSet(written) == flag.isSet(read));
  }

  private static Map<String, Set<Flag>> getFlagsByName(Object sample) {
    AtomicReference<@Nullable Map<String, Set<Flag>>> cache = FLAGS.get(sample.getClass());
    Map<String, Set<Flag>> flags = cache.get();
    if (flags == null) {
      try {
        flags = probeProperties(sample);
      } catch (InvalidDefinitionException e) {
        flags = Map.of(); // The class is not mapped outside its owner.
      } catch (RuntimeException | AssertionError e) {
        return Map.of(); // Another sample may be valid.
      }
      cache.set(flags);
    }
    return flags;
  }

  private static Map<String, Set<Flag>> probeProperties(Object sample) {
    if (!(JsonTrees.parseTree(AllFieldsJson.MAPPER.writeValueAsBytes(sample))
        instanceof Map<?, ?> properties)) {
      return Map.of();
    }
    Class<?> type = sample.getClass();
    Map<Object, Object> nonNullProperties = new HashMap<>(properties);
    nonNullProperties.values().removeIf(JsonTrees.NULL::equals);
    Object baseline = decodeTree(nonNullProperties, type);
    Map<String, Set<Flag>> flagsByName = new HashMap<>();
    for (Object name : properties.keySet()) {
      Map<Object, Object> toggled = new HashMap<>(nonNullProperties);
      boolean wasPresent = toggled.remove(name) != null;
      if (!wasPresent) {
        toggled.put(name, JsonTrees.NULL);
      }
      try {
        Object variant = decodeTree(toggled, type);
        Set<Flag> flags =
            wasPresent ? findAddedFlags(variant, baseline) : findAddedFlags(baseline, variant);
        if (wasPresent && flags.isEmpty()) {
          toggled.put(name, JsonTrees.NULL); // A setter may record only a null.
          flags = findAddedFlags(variant, decodeTree(toggled, type));
        }
        flagsByName.put(name.toString(), flags);
      } catch (RuntimeException | AssertionError e) {
        // The class requires the property, or refuses null.
      }
    }
    // A field that differs for the same JSON, such as a timestamp, records no property.
    Object repeated = decodeTree(nonNullProperties, type);
    for (Field field : ComparedField.listIgnoredFields(type)) {
      if (!collectElements(field, baseline).equals(collectElements(field, repeated))) {
        flagsByName.values().forEach(flags -> flags.removeIf(flag -> flag.field.equals(field)));
      }
    }
    flagsByName.values().removeIf(Set::isEmpty);
    return flagsByName;
  }

  private static Set<Flag> findAddedFlags(Object withoutProperty, Object withProperty) {
    Set<Flag> flags = new HashSet<>();
    for (Field field : ComparedField.listIgnoredFields(withProperty.getClass())) {
      Set<Object> added = collectElements(field, withProperty);
      added.removeAll(collectElements(field, withoutProperty));
      if (added.size() == 1) {
        flags.add(new Flag(field, added.iterator().next()));
      }
    }
    return flags;
  }

  private static Object decodeTree(Object tree, Class<?> type) {
    return CanonicalJson.MAPPER.readValue(JsonTrees.formatTree(tree), type);
  }

  private static Set<Object> collectElements(Field field, Object owner) {
    return streamElements(field, owner).collect(Collectors.toCollection(HashSet::new));
  }

  private static Stream<?> streamElements(Field field, Object owner) {
    Object value = ComparedField.getValue(field, owner);
    if (value == null || ComparedField.isJdkClass(value.getClass())) {
      return streamJdkElements(value);
    }
    // The application's own class may hold the flags.
    return ComparedField.listInstanceFields(value.getClass()).stream()
        .filter(Field::trySetAccessible)
        .flatMap(
            inner ->
                streamJdkElements(ComparedField.getValue(inner, value))
                    .map(element -> new Flag(inner, element)));
  }

  private static Stream<?> streamJdkElements(@Nullable Object value) {
    if (value == null || !ComparedField.isJdkClass(value.getClass())) {
      return Stream.empty();
    }
    return switch (value) {
      case Boolean flag -> Stream.of(flag);
      case boolean[] flags -> IntStream.range(0, flags.length).filter(bit -> flags[bit]).boxed();
      case Number mask -> BitSet.valueOf(new long[] {mask.longValue()}).stream().boxed();
      case BitSet bits -> bits.stream().boxed();
      case Collection<?> names -> streamNames(names);
      case Map<?, ?> map -> streamNames(map.keySet());
      default -> Stream.empty();
    };
  }

  private static Stream<?> streamNames(Collection<?> elements) {
    return elements.stream()
        .filter(name -> name instanceof String || name instanceof Enum || name instanceof Integer);
  }
}
