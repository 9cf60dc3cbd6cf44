package dev.pulsecache.store;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.pulsecache.config.ApplicationConfig;
import dev.pulsecache.runtime.ApplicationRegistry;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the code that computes a replica's initial values. A deploy can change them without a
 * write, so a leader with another version lets no cached row be reclaimed (R17).
 */
final class ValueVersion {
  private ValueVersion() {}

  static long computeVersion(@Nullable ApplicationConfig config, ApplicationRegistry registry)
      throws IOException {
    if (!registry.hasInitialValues()) {
      return 0;
    }
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    if (config != null) {
      hash.putString(config.className()).putString(new TreeMap<>(config.settings()).toString());
      for (Path entry : config.classpath()) {
        try (Stream<Path> paths =
            entry.endsWith("*")
                ? Files.list(entry.resolveSibling(""))
                    .filter(file -> file.toString().endsWith(".jar"))
                : Files.walk(entry, FileVisitOption.FOLLOW_LINKS)) {
          for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
            hash.putByteArray(Files.readAllBytes(file));
          }
        }
      }
    }
    return hash.getAsLong();
  }
}
