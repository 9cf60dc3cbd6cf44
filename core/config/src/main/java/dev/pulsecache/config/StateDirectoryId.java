package dev.pulsecache.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Distinguishes local clusters that have the same name, process ids and ports. It is a random id in
 * a file beside the cluster file, followed by that file's inode. A moved directory therefore keeps
 * its id, and a copy has another.
 */
public final class StateDirectoryId {
  private StateDirectoryId() {}

  public static Path getFile(Path clusterFile) {
    return Path.of(clusterFile + ".id");
  }

  /** Returns false only if both processes have an id, and they differ. */
  public static boolean areCompatible(String firstId, String secondId) {
    return firstId.isEmpty() || secondId.isEmpty() || firstId.equals(secondId);
  }

  /** Returns an empty string if {@code clusterFile} has no id. */
  static String readId(Path clusterFile) {
    Path file = getFile(clusterFile);
    try {
      return Files.exists(file)
          ? Files.readString(file).strip() + "/" + Files.getAttribute(file, "unix:ino")
          : "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
