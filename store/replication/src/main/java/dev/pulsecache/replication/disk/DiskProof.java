package dev.pulsecache.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The position of a replica's last sync, in the host's memory. It outlives the process, and no
 * backup or disk snapshot holds it. So unlike a {@link SyncRecord}, which may have been restored
 * with the data, it proves that data which reaches the position lacks nothing. One thread writes at
 * a time.
 *
 * <p>The file is named after the process's start id. It exists only from the moment at which that
 * process is known to have everything that its predecessors acknowledged. A hard link to it is
 * named after the data directory, and so also exposes a copy from before that start.
 */
public final class DiskProof implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(DiskProof.class);
  static final Path DIRECTORY = Path.of("/dev/shm");

  /** What the host's memory shows about a data directory. */
  public enum Finding {
    PROVEN,
    /** The data ends before a sync that its replica has made. */
    BEHIND,
    UNKNOWN
  }

  private @Nullable FileChannel channel;

  /** Returns the proof's file for the latest start in {@code startIds}, which must have one. */
  public static Path getFile(StartIds startIds) {
    return DIRECTORY.resolve("pulse-cache-" + startIds.localIds().getLast());
  }

  /** Compares {@code state}, which {@code directory} holds, with the host's memory. */
  public static Finding checkState(DataDirectory directory, StoredState state) throws IOException {
    StartIds startIds = directory.getStartIds();
    if (startIds.localIds().isEmpty()) {
      return Finding.UNKNOWN;
    }
    var position =
        new SyncPosition(
            startIds.getStartNumber(), state.lastGeneration(), state.lastSegmentBytes());
    SyncPosition proven = readPosition(getFile(startIds));
    if (Stream.of(proven, readPosition(getLink(directory.getLocation())))
        .filter(Objects::nonNull)
        .anyMatch(position::isBefore)) {
      return Finding.BEHIND;
    }
    return proven != null && isOwnFile(getFile(startIds), directory.getLocation())
        ? Finding.PROVEN
        : Finding.UNKNOWN;
  }

  /** Creates the file, unless this process has. A failure only costs the next start its proof. */
  void createFile(StartIds startIds, SyncPosition position) throws IOException {
    if (channel != null) {
      return;
    }
    try {
      channel =
          FileChannel.open(
              getFile(startIds),
              Set.of(CREATE_NEW, WRITE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      writePosition(position);
    } catch (IOException e) {
      close();
      logger.warn(
          "Cannot write {}, so a restart of this replica needs more than a bare majority: {}",
          getFile(startIds),
          e.toString());
    }
  }

  /**
   * Points the directory's link at the file of its latest start, if this process has created it.
   */
  void linkFile(DataDirectory directory) {
    if (channel == null) {
      return;
    }
    Path file = getFile(directory.getStartIds());
    Path temporaryLink = Path.of(file + ".tmp");
    try {
      Files.move(
          Files.createLink(temporaryLink, file), getLink(directory.getLocation()), ATOMIC_MOVE);
      Files.deleteIfExists(temporaryLink); // A rename onto a link to the same file does nothing.
    } catch (IOException e) {
      logger.warn(
          "Cannot link {}, so it exposes fewer old copies of {}: {}",
          file,
          directory,
          e.toString());
    }
  }

  /** Deletes what the stopped replica of {@code dataDirectory} has left in the host's memory. */
  public static void deleteFiles(Path dataDirectory) throws IOException {
    deleteFile(DataDirectory.readLocalStartIds(dataDirectory));
    var _ = getLink(dataDirectory).toFile().delete();
  }

  /**
   * Deletes the file of an earlier start, which the peers no longer accept. A copy deletes that of
   * its original too, because the replica may have moved.
   */
  static void deleteFile(StartIds previousIds) {
    if (!previousIds.localIds().isEmpty()) {
      var _ = getFile(previousIds).toFile().delete();
    }
  }

  void writePosition(SyncPosition position) throws IOException {
    if (channel != null) {
      ByteBuffer content = ByteBuffer.allocate(SyncPosition.BYTES);
      position.writeTo(content);
      channel.write(content.flip(), 0);
    }
  }

  /** A copy on the same host has the original's start id. A file without a link is of either. */
  private static boolean isOwnFile(Path file, Path dataDirectory) throws IOException {
    Path link = getLink(dataDirectory);
    try {
      return Files.getAttribute(file, "unix:nlink").equals(1) || Files.isSameFile(file, link);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** The name includes the path, because a copy that runs elsewhere has the same directory id. */
  private static Path getLink(Path dataDirectory) throws IOException {
    String name =
        DataDirectory.readDirectoryId(dataDirectory)
            + " "
            + dataDirectory.toAbsolutePath().normalize();
    return DIRECTORY.resolve("pulse-cache-latest-" + UUID.nameUUIDFromBytes(name.getBytes(UTF_8)));
  }

  private static @Nullable SyncPosition readPosition(Path file) throws IOException {
    ByteBuffer content =
        ByteBuffer.wrap(Files.isReadable(file) ? Files.readAllBytes(file) : new byte[0]);
    return content.remaining() == SyncPosition.BYTES ? SyncPosition.readFrom(content) : null;
  }

  @Override
  public void close() throws IOException {
    try (FileChannel _ = channel) {
      channel = null;
    }
  }
}
