package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;

/**
 * Encodes as {@link CanonicalJson} does, but omits exactly the null {@code Optional} fields,
 * whatever {@link JsonInclude} says.
 */
final class ArgumentJson {
  static final Set<Class<?>> OPTIONAL_TYPES =
      Set.of(Optional.class, OptionalInt.class, OptionalLong.class, OptionalDouble.class);

  static final JsonMapper MAPPER = createMapper(JsonInclude.Include.NON_NULL);

  /** Omits no field, so its output shows what a type declares. */
  static final JsonMapper ALL_FIELDS_MAPPER = createMapper(JsonInclude.Include.ALWAYS);

  private ArgumentJson() {}

  private static JsonMapper createMapper(JsonInclude.Include optionalInclusion) {
    return CanonicalJson.createBuilder(new JsonFactory())
        .annotationIntrospector(new IncludingIntrospector(optionalInclusion))
        .build();
  }

  private static final class IncludingIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    private final JsonInclude.Include optionalInclusion;

    IncludingIntrospector(JsonInclude.Include optionalInclusion) {
      this.optionalInclusion = optionalInclusion;
    }

    @Override
    public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
      return super.findPropertyInclusion(config, annotated)
          .withValueInclusion(
              OPTIONAL_TYPES.contains(annotated.getRawType())
                  ? optionalInclusion
                  : JsonInclude.Include.ALWAYS);
    }
  }
}
