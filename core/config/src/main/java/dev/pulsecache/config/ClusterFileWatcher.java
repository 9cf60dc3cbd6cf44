package dev.pulsecache.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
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
  private static final Logger logger = LoggerFactory.getLogger(ClusterFileWatcher.class);

  private final Path file;
  private final Function<Path, ClusterFile> reader;
  private final String stateDirectoryId;
  private ClusterConfig config;
  private String loadedVersion;
  private String polledVersion;
  private String unreadableVersion = "";

  public ClusterFileWatcher(Path file) {
    this(file, ClusterFile::readResolved);
  }

  ClusterFileWatcher(Path file, Function<Path, ClusterFile> reader) {
    this.reader = reader;
    this.file = file;
    this.polledVersion = readVersion(file);
    this.loadedVersion = polledVersion;
    this.config = reader.apply(file).getConfig();
    this.stateDirectoryId = config.stateDirectoryId();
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
      logger.info("Reloaded {}", file);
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
