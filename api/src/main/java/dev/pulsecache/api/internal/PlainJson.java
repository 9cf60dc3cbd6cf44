package dev.pulsecache.api.internal;

import java.util.ServiceLoader;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.json.JsonMapper;

/**
 * The mapper for a {@link PlainType}: {@link CanonicalJson} with Jackson's Blackbird module, which
 * generates a reader and a writer for each record. The bytes are the same. See
 * journal/codec-libraries.md.
 *
 * <p>The module is a dependency of the server, not of the API, because Spring Boot would add it to
 * the application's own mapper. Types are inspected with {@link CanonicalJson#MAPPER}, so no
 * fingerprint depends on whether it is present.
 */
final class PlainJson {
  private static final String BLACKBIRD_PACKAGE = "tools.jackson.module.blackbird.";

  static final JsonMapper MAPPER =
      CanonicalJson.MAPPER
          .rebuild()
          .addModules(
              ServiceLoader.load(JacksonModule.class, JacksonModule.class.getClassLoader()).stream()
                  .filter(provider -> provider.type().getName().startsWith(BLACKBIRD_PACKAGE))
                  .map(ServiceLoader.Provider::get)
                  .toList())
          .build();

  private PlainJson() {}
}
