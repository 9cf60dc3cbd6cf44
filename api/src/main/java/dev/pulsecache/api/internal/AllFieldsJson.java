package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonInclude;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;

/** Encodes as {@link CanonicalJson} does, but lets {@link JsonInclude} omit no field. */
final class AllFieldsJson {
  static final JsonMapper MAPPER = createMapper(JsonInclude.Include.ALWAYS);

  /** Omits exactly the null fields, so that an empty {@code Optional} differs from them. */
  static final JsonMapper NON_NULL_MAPPER = createMapper(JsonInclude.Include.NON_NULL);

  private AllFieldsJson() {}

  private static JsonMapper createMapper(JsonInclude.Include inclusion) {
    return CanonicalJson.createBuilder(new JsonFactory())
        .annotationIntrospector(new IncludingIntrospector(inclusion))
        .build();
  }

  private static final class IncludingIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    private final JsonInclude.Include inclusion;

    IncludingIntrospector(JsonInclude.Include inclusion) {
      this.inclusion = inclusion;
    }

    @Override
    public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
      return super.findPropertyInclusion(config, annotated).withValueInclusion(inclusion);
    }
  }
}
