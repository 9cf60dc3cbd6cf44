package dev.pulsecache.spring;

import dev.pulsecache.api.Codec;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Encodes a method's arguments as a JSON object in parameter order. It ignores the application's
 * Jackson settings, which may drop information.
 */
final class ArgumentCodec implements Codec<Map<String, @Nullable Object>> {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(MapperFeature.USE_ANNOTATIONS)
          .disable(EnumFeature.READ_ENUMS_USING_TO_STRING, EnumFeature.WRITE_ENUMS_USING_TO_STRING)
          .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
          .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
          .build();

  private final Map<String, ObjectReader> readersByName = new LinkedHashMap<>();

  ArgumentCodec(Method method) {
    for (Parameter parameter : method.getParameters()) {
      readersByName.put(
          parameter.getName(),
          MAPPER.readerFor(MAPPER.constructType(parameter.getParameterizedType())));
    }
  }

  Map<String, @Nullable Object> nameArguments(@Nullable Object[] values) {
    Map<String, @Nullable Object> arguments = new LinkedHashMap<>();
    for (String name : readersByName.keySet()) {
      arguments.put(name, values[arguments.size()]);
    }
    return arguments;
  }

  @Override
  public byte[] encode(Map<String, @Nullable Object> arguments) {
    return MAPPER.writeValueAsBytes(arguments);
  }

  @Override
  public Map<String, @Nullable Object> decode(byte[] bytes) {
    Map<String, @Nullable Object> arguments = new LinkedHashMap<>();
    try (JsonParser parser = MAPPER.createParser(bytes)) {
      parser.nextToken();
      readersByName.forEach(
          (name, reader) -> {
            if (!name.equals(parser.nextName())) {
              throw new IllegalArgumentException(
                  "expected the arguments " + readersByName.keySet());
            }
            parser.nextToken();
            arguments.put(name, reader.readValue(parser));
          });
    } catch (JacksonException e) {
      throw new IllegalArgumentException(e.getOriginalMessage(), e);
    }
    return arguments;
  }

  /** Serves {@code pulse explain}. An omitted argument is null. */
  @Override
  public Map<String, @Nullable Object> decodeParameters(Map<String, List<String>> parameters) {
    if (!readersByName.keySet().containsAll(parameters.keySet())) {
      throw new IllegalArgumentException(
          "expected the parameters %s, found %s"
              .formatted(readersByName.keySet(), parameters.keySet()));
    }
    Map<String, @Nullable Object> texts = new LinkedHashMap<>();
    readersByName.forEach(
        (name, reader) -> {
          List<String> values = parameters.get(name);
          texts.put(
              name,
              values == null || reader.getValueType().isContainerType()
                  ? values
                  : values.getFirst());
        });
    return decode(encode(texts));
  }
}
