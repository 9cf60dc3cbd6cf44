package dev.pulsecache.replication.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * An operator's acceptance of a loss for a stopped replica. It is a random token in the data
 * directory, and counts only while the host's memory has a file of that name. So a restored copy of
 * the directory does not accept a later loss. The token is also beside the sync record, so that
 * catching up on another directory ends the acceptance too.
 */
public final class LossAcceptance {
  private static final String FILE_NAME = "accepts-loss";

  private final Path dataFile;
  private final Path recordFile;

  public LossAcceptance(Path syncRecordFile, Path dataDirectory) {
    dataFile = dataDirectory.resolve(FILE_NAME).toAbsolutePath();
    recordFile = Path.of(syncRecordFile + "." + FILE_NAME).toAbsolutePath();
  }

  /** Makes the replica accept a loss, until it has caught up or its host reboots. */
  public void createFiles() throws IOException {
    deleteFiles();
    String token = UUID.randomUUID().toString();
    for (Path file : List.of(dataFile, recordFile)) {
      DataDirectory.createDirectoryDurably(file.resolveSibling(""));
      Files.writeString(file, token);
    }
    Files.createFile(getMemoryFile(dataFile));
  }

  public boolean isValid() throws IOException {
    return Files.exists(dataFile) && Files.exists(getMemoryFile(dataFile));
  }

  public void deleteFiles() throws IOException {
    for (Path file : List.of(dataFile, recordFile)) {
      if (Files.exists(file)) {
        Files.deleteIfExists(getMemoryFile(file));
        Files.delete(file);
      }
    }
  }

  private static Path getMemoryFile(Path tokenFile) throws IOException {
    UUID name = UUID.nameUUIDFromBytes(Files.readAllBytes(tokenFile));
    return DiskProof.DIRECTORY.resolve("pulse-cache-accepts-loss-" + name);
  }
}
