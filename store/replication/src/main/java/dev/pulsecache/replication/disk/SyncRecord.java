package dev.pulsecache.replication.disk;

import static dev.pulsecache.replication.disk.DataDirectory.LOG_PREFIX;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The position of a replica's last sync, in a file outside its data directory, which exposes an
 * earlier copy of that directory. It is written before the replica acknowledges the batch, but
 * never synced, because any earlier version of it is true as well. One thread writes at a time.
 */
public final class SyncRecord implements Closeable {
  public static final SyncRecord NONE = new SyncRecord(null, "");

  private static final Logger logger = LoggerFactory.getLogger(SyncRecord.class);
  private static final int FILE_BYTES = Integer.BYTES + SyncPosition.BYTES;
  private static final long REOPEN_INTERVAL_NS = 1_000_000_000;

  private final @Nullable Path file;
  private final String groupId;
  private @Nullable FileChannel channel;
  private long lastOpenNs = System.nanoTime();
  private boolean isFailureLogged;

  /** Records nothing if {@code file} is null, or while it cannot be written. */
  public SyncRecord(@Nullable Path file, String groupId) {
    this.file = file;
    this.groupId = groupId;
    if (file != null) {
      try {
        Files.createDirectories(file.toAbsolutePath().getParent());
        channel = FileChannel.open(file, CREATE, WRITE);
      } catch (IOException e) {
        logFailure(e);
      }
    }
  }

  /**
   * Returns whether the data in {@code dataDirectory} lacks the sync that {@code file} records.
   * Empty or corrupt data gives false, because it counts as lost anyway.
   */
  public static boolean isAheadOf(Path file, Path dataDirectory) throws IOException {
    SyncPosition recorded = readPosition(file, DataDirectory.readGroupId(dataDirectory));
    if (recorded == null) {
      return false;
    }
    long startNumber = DataDirectory.readStartNumber(dataDirectory);
    if (startNumber == 0) {
      // Disk formats before 4 have no start number, so any data of theirs precedes the record.
      return DataDirectory.isInitialized(dataDirectory) && compareLogEnd(dataDirectory, 0, 0) > 0;
    }
    if (startNumber == recorded.startNumber()) {
      return compareLogEnd(dataDirectory, recorded.generation(), recorded.segmentBytes()) < 0;
    }
    return startNumber < recorded.startNumber() || isSkippedBy(file, dataDirectory);
  }

  /** Returns whether the data in {@code dataDirectory} has run on without the recorded sync. */
  public static boolean isSkippedBy(Path file, Path dataDirectory) throws IOException {
    SyncPosition recorded = readPosition(file, DataDirectory.readGroupId(dataDirectory));
    return recorded != null
        && StartHistory.readStarts(dataDirectory).stream()
            .anyMatch(start -> start.skipsPosition(recorded));
  }

  /** Copies {@code source} if it records a later sync for the group of {@code dataDirectory}. */
  public static void copyIfLater(Path source, Path target, Path dataDirectory) throws IOException {
    String groupId = DataDirectory.readGroupId(dataDirectory);
    SyncPosition sourcePosition = readPosition(source, groupId);
    SyncPosition targetPosition = readPosition(target, groupId);
    if (sourcePosition != null
        && (targetPosition == null || targetPosition.isBefore(sourcePosition))) {
      Files.createDirectories(target.toAbsolutePath().getParent());
      Files.write(target, Files.readAllBytes(source));
    }
  }

  @Nullable SyncPosition readPosition() throws IOException {
    return file == null ? null : readPosition(file, groupId);
  }

  /** Returns null if {@code file} is missing, corrupt, or of another group than {@code groupId}. */
  private static @Nullable SyncPosition readPosition(Path file, String groupId) throws IOException {
    if (!Files.isReadable(file)) {
      return null;
    }
    ByteBuffer record = ByteBuffer.wrap(Files.readAllBytes(file));
    if (record.remaining() != FILE_BYTES) {
      return null;
    }
    int checksum = record.getInt();
    // The checksum of version 1 covers no group id.
    return checksum == computeChecksum(record, groupId) || checksum == computeChecksum(record, "")
        ? SyncPosition.readFrom(record)
        : null;
  }

  private static int computeChecksum(ByteBuffer record, String groupId) {
    var checksum = new CRC32C();
    checksum.update(record.slice(Integer.BYTES, SyncPosition.BYTES));
    checksum.update(groupId.getBytes(UTF_8));
    return (int) checksum.getValue();
  }

  /** Compares the end of the log with a position. Returns 0 if its segment is corrupt. */
  private static int compareLogEnd(Path dataDirectory, long otherGeneration, long otherBytes)
      throws IOException {
    long generation = DataDirectory.findLastGeneration(dataDirectory, LOG_PREFIX);
    if (generation != otherGeneration) {
      return Long.compare(generation, otherGeneration);
    }
    Path segment = dataDirectory.resolve(DataDirectory.formatFileName(LOG_PREFIX, generation));
    try {
      return Long.compare(SegmentFormat.readSegment(segment, _ -> {}).validBytes(), otherBytes);
    } catch (CorruptDataException | NoSuchFileException _) {
      return 0;
    }
  }

  void writePosition(SyncPosition position) {
    if (file != null && System.nanoTime() - lastOpenNs >= REOPEN_INTERVAL_NS) {
      reopenFile(file.toAbsolutePath());
    }
    if (channel == null) {
      return;
    }
    ByteBuffer record = ByteBuffer.allocate(FILE_BYTES).putInt(0);
    position.writeTo(record);
    record.flip().putInt(0, computeChecksum(record, groupId));
    try {
      channel.write(record, 0);
    } catch (IOException e) {
      logFailure(e);
    }
  }

  /**
   * Follows a deletion or replacement of {@code path}. It creates only the innermost directory,
   * because a deployment may be about to move another one into the place of that above it.
   */
  private void reopenFile(Path path) {
    lastOpenNs = System.nanoTime();
    try {
      var _ = path.resolveSibling("").toFile().mkdir(); // Other replicas may share it.
      FileChannel reopened = FileChannel.open(path, CREATE, WRITE);
      try (FileChannel _ = channel) {
        channel = reopened;
      }
    } catch (IOException e) {
      logFailure(e);
    }
  }

  private void logFailure(IOException failure) {
    if (!isFailureLogged) {
      isFailureLogged = true;
      logger.warn(
          "Cannot write {}, so only the other replicas can detect an old copy of the data: {}",
          file,
          failure.toString());
    }
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
