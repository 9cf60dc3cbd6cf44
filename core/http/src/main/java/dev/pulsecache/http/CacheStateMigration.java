package dev.pulsecache.http;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.http.server.ProblemException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Takes over the overrides and audit failures of the release that kept them in {@code
 * FILE.cache-state/} and exchanged them between instances. The files may be read-only, so they stay
 * and are read at every start. That is harmless, because a later change in the store replaces an
 * earlier one in a file.
 */
final class CacheStateMigration {
  static final String PATH = "/cache/state";

  private static final Logger logger = LoggerFactory.getLogger(CacheStateMigration.class);

  private CacheStateMigration() {}

  /** Lets an instance of that release report a failed audit, and copy the state as it starts. */
  static void addRoutes(AdminServer server, CacheStateSynchronizer synchronizer) {
    server.addQuery(PATH, _ -> synchronizer.getChanges());
    server.addAction(
        PATH,
        request -> {
          CacheChanges others = request.decodeBody(CacheChanges.class);
          if (!others.isComplete()) {
            throw new ProblemException(400, "Fields 'changes', 'kind' and 'target' are required");
          }
          synchronizer.mergeChanges(others);
          return synchronizer.getChanges();
        });
  }

  /** Merges the files of all instances. Throws if that of {@code instanceId} is unreadable. */
  static CacheChanges readFiles(@Nullable Path clusterFile, String instanceId) throws IOException {
    CacheChanges merged = CacheChanges.EMPTY;
    Path directory = Path.of(clusterFile + ".cache-state");
    if (clusterFile == null || !Files.isDirectory(directory)) {
      return merged;
    }
    logger.warn(
        "Applying the overrides and audit failures in {}. Delete it after the upgrade; without a"
            + " store, first set its modes in the cluster file.",
        directory);
    try (var files = Files.newDirectoryStream(directory, "*.json")) {
      for (Path file : files) {
        try {
          merged = merged.mergeWith(readFile(file));
        } catch (JacksonException e) {
          if (file.endsWith(instanceId + ".json")) {
            throw new InvalidInputException(
                "%s: %s. Delete the file to start without its cache overrides and audit failures."
                    .formatted(file, e.getOriginalMessage()));
          }
          logger.warn("Ignoring {}: {}", file, e.getOriginalMessage());
        }
      }
    }
    return merged;
  }

  private static CacheChanges readFile(Path file) {
    return JsonMapper.shared()
        .readerFor(CacheChanges.class)
        .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
        .readValue(file);
  }
}
