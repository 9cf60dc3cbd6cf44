package dev.pulsecache.replication.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * An operator's acceptance of a loss for a stopped replica. It is a random token in the data
 * directory, and counts only while the host's memory has a file of that name. So a restored copy of
 * the directory does not accept a later loss.
 */
final class LossAcceptance {
  private static final String FILE_NAME = "accepts-loss";

  private LossAcceptance() {}

  static void createFiles(Path dataDirectory) throws IOException {
    deleteFiles(dataDirectory);
    Files.writeString(dataDirectory.resolve(FILE_NAME), UUID.randomUUID().toString());
    Files.createFile(getMemoryFile(dataDirectory));
  }

  static boolean isValid(Path dataDirectory) throws IOException {
    return Files.exists(dataDirectory.resolve(FILE_NAME))
        && Files.exists(getMemoryFile(dataDirectory));
  }

  static void deleteFiles(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    if (Files.exists(file)) {
      Files.deleteIfExists(getMemoryFile(dataDirectory));
      Files.delete(file);
    }
  }

  private static Path getMemoryFile(Path dataDirectory) throws IOException {
    byte[] token = Files.readAllBytes(dataDirectory.resolve(FILE_NAME));
    return DiskProof.DIRECTORY.resolve("pulse-cache-accepts-loss-" + UUID.nameUUIDFromBytes(token));
  }
}
