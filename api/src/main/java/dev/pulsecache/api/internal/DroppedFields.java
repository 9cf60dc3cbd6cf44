package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;

/**
 * Finds the members that a subtype ignores on purpose, where no {@link RowSchema} selects that
 * subtype. The members get unknown names, for which Jackson reports the class that it decodes.
 */
final class DroppedFields {
  private record Probe(String name, Set<String> unconfirmedNames) {}

  private static final ClassValue<Set<String>> DROPPED_NAMES =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          return Set.copyOf(TypeInspector.listDroppedNames(MAPPER.constructType(type)));
        }
      };

  private static final JsonMapper MAPPER =
      CanonicalJson.MAPPER
          .rebuild()
          .annotationIntrospector(new ReportingIntrospector())
          .addHandler(new ProbeHandler())
          .build();

  private DroppedFields() {}

  /** Returns whether each of {@code probeNames} is in an object whose class drops {@code name}. */
  static boolean isDroppedByOwners(
      String name, Set<String> probeNames, byte[] json, JavaType type) {
    var probe = new Probe(name, new HashSet<>(probeNames));
    try {
      var _ = MAPPER.readerFor(type).withAttribute(Probe.class, probe).readValue(json);
    } catch (RuntimeException e) {
      return false;
    }
    return probe.unconfirmedNames.isEmpty();
  }

  /** For a custom codec, which does not show the class that it decodes from an object. */
  static boolean isDroppedByAnyClass(String name, Set<Class<?>> classes) {
    return classes.stream()
        .map(type -> type.getAnnotation(JsonIgnoreProperties.class))
        .anyMatch(ignorals -> ignorals != null && List.of(ignorals.value()).contains(name));
  }

  private static final class ProbeHandler extends DeserializationProblemHandler {
    @Override
    public boolean handleUnknownProperty(
        DeserializationContext context,
        JsonParser parser,
        ValueDeserializer<?> deserializer,
        Object beanOrClass,
        String unknownName) {
      Class<?> owner = beanOrClass instanceof Class<?> type ? type : beanOrClass.getClass();
      if (context.getAttribute(Probe.class) instanceof Probe probe
          && DROPPED_NAMES.get(owner).contains(probe.name)) {
        probe.unconfirmedNames.remove(unknownName);
      }
      return false;
    }
  }

  /** With {@code ignoreUnknown}, Jackson would report no name. */
  private static final class ReportingIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonIgnoreProperties.Value findPropertyIgnoralByName(
        MapperConfig<?> config, Annotated annotated) {
      return super.findPropertyIgnoralByName(config, annotated).withoutIgnoreUnknown();
    }
  }
}
