package dev.pulsecache.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls a cluster file for changes. Polling follows the symbolic-link swaps of a Kubernetes volume,
 * and uses none of the 128 inotify instances that a Linux user has by default.
 */
public final class ClusterFileWatcher {
  public static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final Logger logger;
  private final Path file;
  private final Function<Path, ClusterFile> reader;
  private final String stateDirectoryId;
  private final StartupSettings startupSettings;
  private ClusterConfig config;
  private String loadedVersion;
  private String polledVersion;
  private String unreadableVersion = "";

  /** Watches {@code file} for the process {@code processId}. */
  public ClusterFileWatcher(Path file, String processId) {
    this(
        file,
        processId,
        ClusterFile::readResolved,
        LoggerFactory.getLogger(ClusterFileWatcher.class));
  }

  ClusterFileWatcher(
      Path file, String processId, Function<Path, ClusterFile> reader, Logger logger) {
    this.logger = logger;
    this.reader = reader;
    this.file = file;
    this.polledVersion = readVersion(file);
    this.loadedVersion = polledVersion;
    this.config = reader.apply(file).getConfig();
    this.stateDirectoryId = config.stateDirectoryId();
    this.startupSettings = new StartupSettings(config, processId);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /**
   * Passes a changed configuration to {@code listener}. A version is loaded once two polls have
   * seen it, so that an editor can finish writing. An invalid version is logged and ignored. After
   * any other failure, the next poll loads the version again.
   */
  public void pollChange(Consumer<ClusterConfig> listener) {
    String previousVersion = polledVersion;
    polledVersion = readVersion(file);
    if (polledVersion.equals(loadedVersion) || !polledVersion.equals(previousVersion)) {
      return;
    }
    try {
      ClusterConfig changed = reader.apply(file).getConfig();
      checkUnchanged("name", config.name(), changed.name());
      if (!StateDirectoryId.areCompatible(stateDirectoryId, changed.stateDirectoryId())) {
        throw new InvalidInputException(file + " now belongs to another state directory");
      }
      checkUnchanged(
          "store.initial_shards, by default the shard count,",
          config.store().initialShardCount(),
          changed.store().initialShardCount());
      listener.accept(changed);
      config = changed;
      logReload();
    } catch (InvalidInputException e) {
      if (e.getCause() instanceof IOException) {
        if (!polledVersion.equals(unreadableVersion)) {
          logger.warn("Retrying the reload: {}", e.getMessage());
        }
        unreadableVersion = polledVersion;
        return;
      }
      logger.error("Keeping the previous configuration: {}", e.getMessage());
    }
    loadedVersion = polledVersion;
  }

  private void logReload() {
    List<String> fields = startupSettings.listChangedFields(config);
    if (fields.isEmpty()) {
      logger.info("Reloaded {}", file);
    } else {
      logger.warn(
          "{} has changes that need a restart of this process: {}. Its other changes are applied",
          file,
          String.join("; ", fields));
    }
  }

  private void checkUnchanged(String field, Object current, Object changed) {
    if (!current.equals(changed)) {
      throw new InvalidInputException(
          "%s: %s cannot change from %s to %s".formatted(file, field, current, changed));
    }
  }

  private static String readVersion(Path file) {
    try {
      var attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return attributes.fileKey() + " " + attributes.lastModifiedTime() + " " + attributes.size();
    } catch (IOException e) {
      return "unreadable";
    }
  }
}
