package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonInclude;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;

/** Encodes as {@link CanonicalJson} does, but lets {@link JsonInclude} omit no field. */
final class AllFieldsJson {
  static final JsonMapper MAPPER =
      CanonicalJson.createBuilder(new JsonFactory())
          .annotationIntrospector(new IncludingIntrospector())
          .build();

  private AllFieldsJson() {}

  private static final class IncludingIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
      return super.findPropertyInclusion(config, annotated)
          .withValueInclusion(JsonInclude.Include.ALWAYS);
    }
  }
}
