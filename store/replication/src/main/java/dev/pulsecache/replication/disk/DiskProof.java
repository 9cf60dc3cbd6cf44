package dev.pulsecache.replication.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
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
 * process is known to have everything that its predecessors acknowledged.
 */
public final class DiskProof implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(DiskProof.class);
  private static final Path DIRECTORY = Path.of("/dev/shm");

  private @Nullable FileChannel channel;

  /** Returns the proof's file for the latest start in {@code startIds}, which must have one. */
  public static Path getFile(StartIds startIds) {
    return DIRECTORY.resolve("pulse-cache-" + startIds.localIds().getLast());
  }

  /**
   * Returns whether the proof of the latest start on {@code directory} is not ahead of {@code
   * state}.
   */
  public static boolean provesState(DataDirectory directory, StoredState state) throws IOException {
    StartIds startIds = directory.getStartIds();
    if (startIds.localIds().isEmpty() || !Files.isReadable(getFile(startIds))) {
      return false;
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(getFile(startIds)));
    return content.remaining() == SyncPosition.BYTES
        && !new SyncPosition(
                startIds.getStartNumber(), state.lastGeneration(), state.lastSegmentBytes())
            .isBefore(SyncPosition.readFrom(content));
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

  /** Deletes the file of an earlier start, which the peers no longer accept. */
  void deleteFile(StartIds previousIds) throws IOException {
    close();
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

  @Override
  public void close() throws IOException {
    try (FileChannel _ = channel) {
      channel = null;
    }
  }
}
