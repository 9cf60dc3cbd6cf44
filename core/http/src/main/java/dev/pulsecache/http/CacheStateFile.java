package dev.pulsecache.http;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import dev.pulsecache.config.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** One instance's {@link CacheChanges}, saved beside the cluster file. Not thread-safe. */
final class CacheStateFile {
  private static final Logger logger = LoggerFactory.getLogger(CacheStateFile.class);

  private final @Nullable Path file;
  private CacheChanges content;

  /** Saves nothing if {@code clusterFile} is null. Throws if the saved state is unreadable. */
  CacheStateFile(@Nullable Path clusterFile, String instanceId) {
    file = clusterFile == null ? null : Path.of(clusterFile + ".cache-state", instanceId + ".json");
    content = file != null && Files.exists(file) ? readContent(file) : CacheChanges.EMPTY;
  }

  private static CacheChanges readContent(Path file) {
    try {
      return JsonMapper.shared()
          .readerFor(CacheChanges.class)
          .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .readValue(file);
    } catch (JacksonException e) {
      throw new InvalidInputException(
          "%s: %s. Delete the file to start without its cache overrides and audit failures."
              .formatted(file, e.getOriginalMessage()));
    }
  }

  CacheChanges getContent() {
    return content;
  }

  /** Merges the files of all instances, for one that is new. Skips those that it cannot read. */
  CacheChanges readDirectory() {
    CacheChanges merged = CacheChanges.EMPTY;
    Path directory = file == null ? null : file.getParent();
    if (directory == null || !Files.isDirectory(directory)) {
      return merged;
    }
    try (var files = Files.newDirectoryStream(directory, "*.json")) {
      for (Path otherFile : files) {
        try {
          merged = merged.mergeWith(readContent(otherFile));
        } catch (InvalidInputException e) {
          logger.warn("Ignoring {}", e.getMessage());
        }
      }
    } catch (IOException e) {
      logger.warn("Cannot list {}: {}", directory, e.toString());
    }
    return merged;
  }

  /** Only logs a failure, because the directory of the cluster file may be read-only. */
  void saveIfChanged(CacheChanges changed) {
    if (file == null || changed.equals(content)) {
      return;
    }
    try {
      Files.createDirectories(file.getParent());
      Path temporaryFile = Path.of(file + ".tmp");
      byte[] bytes = JsonMapper.shared().writeValueAsBytes(changed);
      Files.write(temporaryFile, bytes, CREATE, TRUNCATE_EXISTING, DSYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      content = changed;
    } catch (IOException e) {
      logger.warn(
          "Cannot write {}, so cache overrides and audit failures end when all instances stop: {}",
          file,
          e.toString());
    }
  }
}
