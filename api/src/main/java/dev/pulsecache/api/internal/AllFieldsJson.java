package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;

/** Encodes as {@link CanonicalJson} does, but lets {@link JsonInclude} omit no field. */
final class AllFieldsJson {
  static final Set<Class<?>> OPTIONAL_TYPES =
      Set.of(Optional.class, OptionalInt.class, OptionalLong.class, OptionalDouble.class);

  static final JsonMapper MAPPER = createMapper(_ -> false);

  /** Omits only the null {@code Optional} fields. */
  static final JsonMapper OPTIONAL_MAPPER =
      createMapper(member -> OPTIONAL_TYPES.contains(member.getRawType()));

  private AllFieldsJson() {}

  private static JsonMapper createMapper(Predicate<Annotated> omitsNull) {
    return CanonicalJson.createBuilder(new JsonFactory())
        .annotationIntrospector(new IncludingIntrospector(omitsNull))
        .build();
  }

  private static final class IncludingIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    private final Predicate<Annotated> omitsNull;

    IncludingIntrospector(Predicate<Annotated> omitsNull) {
      this.omitsNull = omitsNull;
    }

    @Override
    public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
      return super.findPropertyInclusion(config, annotated)
          .withValueInclusion(
              omitsNull.test(annotated)
                  ? JsonInclude.Include.NON_NULL
                  : JsonInclude.Include.ALWAYS);
    }
  }
}
