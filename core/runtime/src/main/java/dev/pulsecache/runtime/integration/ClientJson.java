package dev.pulsecache.runtime.integration;

import dev.pulsecache.api.internal.BoundedJsonFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/** For JSON whose field names a client chooses. */
public final class ClientJson {
  private ClientJson() {}

  /** Returns the builder of a mapper that retains a bounded amount of the names in parsed bytes. */
  public static JsonMapper.Builder createMapperBuilder() {
    return JsonMapper.builder(new BoundedJsonFactory(new JsonFactory()));
  }
}
