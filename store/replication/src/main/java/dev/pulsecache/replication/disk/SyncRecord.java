package dev.pulsecache.replication.disk;

import static dev.pulsecache.replication.disk.DataDirectory.LOG_PREFIX;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The position of a replica's last sync, in a file outside its data directory, which exposes an
 * earlier copy of that directory. One thread writes at a time.
 *
 * <p>Each start creates the file durably, and then marks the data directory as one that needs it.
 * Each batch overwrites it before the acknowledgement, without a sync, because any earlier version
 * is true as well. A power loss could tear that write, so a copy keeps the position of the start.
 */
public final class SyncRecord implements Closeable {
  /** What a record shows about a data directory. */
  public enum Comparison {
    /** The data has the recorded sync, has never had a record, or counts as lost anyway. */
    CONSISTENT,
    RECORD_MISSING,
    /** The data ends before the recorded sync. */
    DATA_BEHIND,
    /** The data has run on elsewhere, without the recorded sync. */
    DATA_FORKED;

    /** Returns whether the data lacks the recorded sync. */
    public boolean exposesData() {
      return this == DATA_BEHIND || this == DATA_FORKED;
    }
  }

  public static final SyncRecord NONE = new SyncRecord(null, "");

  private static final String MARKER_FILE_NAME = "needs-sync-record";
  private static final int FILE_BYTES = Integer.BYTES + SyncPosition.BYTES;
  private static final long REOPEN_INTERVAL_NS = 1_000_000_000;

  private final @Nullable Path file;
  private final String groupId;
  private @Nullable FileChannel channel;
  private long lastOpenNs;

  /** Records nothing if {@code file} is null. */
  public SyncRecord(@Nullable Path file, String groupId) {
    this.file = file;
    this.groupId = groupId;
  }

  /** Throws unless the record's directory is writable. It leaves the record as it is. */
  public void checkWritable() throws IOException {
    if (file != null) {
      try {
        Files.delete(writeTemporaryFile(file, new byte[FILE_BYTES]));
      } catch (IOException e) {
        throw createWriteFailure(file, e);
      }
    }
  }

  public static Comparison compareWithData(Path file, Path dataDirectory) throws IOException {
    SyncPosition recorded = readPosition(file, DataDirectory.readGroupId(dataDirectory));
    if (recorded == null) {
      return Files.exists(dataDirectory.resolve(MARKER_FILE_NAME))
          ? Comparison.RECORD_MISSING
          : Comparison.CONSISTENT;
    }
    if (StartHistory.readStarts(dataDirectory).stream()
        .anyMatch(start -> start.skipsPosition(recorded))) {
      return Comparison.DATA_FORKED;
    }
    return endsBefore(dataDirectory, recorded) ? Comparison.DATA_BEHIND : Comparison.CONSISTENT;
  }

  /**
   * Returns the start number in {@code file}, or 0 if it is no record for the directory's group.
   */
  public static long readStartNumber(Path file, Path dataDirectory) throws IOException {
    SyncPosition recorded = readPosition(file, DataDirectory.readGroupId(dataDirectory));
    return recorded == null ? 0 : recorded.startNumber();
  }

  /**
   * Copies {@code source} if it records a later sync for the group of {@code dataDirectory}. It
   * replaces a missing record only if it covers the data's latest start.
   */
  public static void copyIfLater(Path source, Path target, Path dataDirectory) throws IOException {
    String groupId = DataDirectory.readGroupId(dataDirectory);
    SyncPosition sourcePosition = readPosition(source, groupId);
    SyncPosition targetPosition = readPosition(target, groupId);
    if (sourcePosition == null) {
      return;
    }
    boolean isLater =
        targetPosition == null
            ? Files.notExists(dataDirectory.resolve(MARKER_FILE_NAME))
                || sourcePosition.startNumber() >= DataDirectory.readStartNumber(dataDirectory)
            : targetPosition.isBefore(sourcePosition);
    if (isLater) {
      createDurably(target, encodePosition(sourcePosition, groupId));
    }
  }

  /** Deletes the records of a stopped replica, whose next start then trusts its data as it is. */
  public static void deleteRecord(Path file, Path dataDirectory) throws IOException {
    Files.deleteIfExists(dataDirectory.resolve(MARKER_FILE_NAME));
    Files.deleteIfExists(file);
    Files.deleteIfExists(getStartCopy(file));
    Files.deleteIfExists(CommitRecord.getFile(file));
    DiskProof.deleteFiles(dataDirectory);
  }

  @Nullable SyncPosition readPosition() throws IOException {
    return file == null ? null : readPosition(file, groupId);
  }

  /** Returns null if {@code file} is missing, or of another group than {@code groupId}. */
  private static @Nullable SyncPosition readPosition(Path file, String groupId) throws IOException {
    SyncPosition position = decodeFile(file, groupId);
    return position == null && Files.exists(file)
        ? decodeFile(getStartCopy(file), groupId)
        : position;
  }

  private static @Nullable SyncPosition decodeFile(Path file, String groupId) throws IOException {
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

  private static byte[] encodePosition(SyncPosition position, String groupId) {
    ByteBuffer record = ByteBuffer.allocate(FILE_BYTES).putInt(0);
    position.writeTo(record);
    record.flip().putInt(0, computeChecksum(record, groupId));
    return record.array();
  }

  private static int computeChecksum(ByteBuffer record, String groupId) {
    var checksum = new CRC32C();
    checksum.update(record.slice(Integer.BYTES, SyncPosition.BYTES));
    checksum.update(groupId.getBytes(UTF_8));
    return (int) checksum.getValue();
  }

  private static boolean endsBefore(Path dataDirectory, SyncPosition recorded) throws IOException {
    long startNumber = DataDirectory.readStartNumber(dataDirectory);
    if (startNumber == 0) {
      // Disk formats before 4 have no start number, so any data of theirs precedes the record.
      return DataDirectory.isInitialized(dataDirectory) && compareLogEnd(dataDirectory, 0, 0) > 0;
    }
    return startNumber == recorded.startNumber()
        ? compareLogEnd(dataDirectory, recorded.generation(), recorded.segmentBytes()) < 0
        : startNumber < recorded.startNumber();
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

  /** Replaces the record durably, and from then on {@code directory} is not trusted without it. */
  void recordStart(SyncPosition position, DataDirectory directory) throws IOException {
    if (file != null) {
      createDurably(file, encodePosition(position, groupId));
      close();
      DataDirectory.syncPath(Files.write(directory.resolveFile(MARKER_FILE_NAME), new byte[0]));
      directory.syncFileNames();
    }
  }

  void writePosition(SyncPosition position) throws IOException {
    if (file == null) {
      return;
    }
    byte[] record = encodePosition(position, groupId);
    try {
      // Reopening follows a deletion or replacement of the file.
      if (channel == null || System.nanoTime() - lastOpenNs >= REOPEN_INTERVAL_NS) {
        close();
        if (Files.notExists(file)) {
          createDurably(file, record);
        }
        channel = FileChannel.open(file, WRITE);
        lastOpenNs = System.nanoTime();
      }
      channel.write(ByteBuffer.wrap(record), 0);
    } catch (IOException e) {
      throw createWriteFailure(file, e);
    }
  }

  private static Path getStartCopy(Path file) {
    return Path.of(file + ".start");
  }

  private static void createDurably(Path file, byte[] record) throws IOException {
    try {
      for (Path target : List.of(getStartCopy(file), file)) {
        Path temporaryFile = writeTemporaryFile(file, record);
        DataDirectory.syncPath(temporaryFile);
        Files.move(temporaryFile, target, ATOMIC_MOVE);
      }
      DataDirectory.syncPath(file.toAbsolutePath().resolveSibling(""));
    } catch (IOException e) {
      throw createWriteFailure(file, e);
    }
  }

  private static Path writeTemporaryFile(Path file, byte[] content) throws IOException {
    DataDirectory.createDirectoryDurably(file.toAbsolutePath().resolveSibling(""));
    return Files.write(Path.of(file + ".tmp"), content);
  }

  private static IOException createWriteFailure(Path file, IOException cause) {
    return new IOException(
        "Cannot write the sync record %s; set store.sync_record_directory to a writable, persistent directory outside the data volume: %s"
            .formatted(file, cause),
        cause);
  }

  @Override
  public void close() throws IOException {
    try (FileChannel _ = channel) {
      channel = null;
    }
  }
}
