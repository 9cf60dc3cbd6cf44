package dev.pulsecache.replication.disk;

import static dev.pulsecache.replication.disk.DataDirectory.LOG_PREFIX;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The position of a replica's last sync, in a file outside its data directory, which exposes an
 * earlier copy of that directory. It is written before the replica acknowledges the batch, but
 * never synced, because any earlier version of it is true as well. One thread writes at a time.
 */
public final class SyncRecord implements Closeable {
  public static final SyncRecord NONE = new SyncRecord(null);

  private static final Logger logger = LoggerFactory.getLogger(SyncRecord.class);
  private static final int BODY_BYTES = 3 * Long.BYTES;
  private static final int FILE_BYTES = Integer.BYTES + BODY_BYTES;

  private final @Nullable Path file;
  private @Nullable FileChannel channel;
  private boolean isFailureLogged;

  /** Records nothing if {@code file} is null or cannot be written. */
  public SyncRecord(@Nullable Path file) {
    this.file = file;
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
   * Returns whether the data in {@code dataDirectory} ends before the sync that {@code file}
   * records. Empty or corrupt data gives false, because it counts as lost anyway.
   */
  public static boolean isAheadOf(Path file, Path dataDirectory) throws IOException {
    if (!Files.isReadable(file)) {
      return false;
    }
    ByteBuffer record = ByteBuffer.wrap(Files.readAllBytes(file));
    if (record.remaining() != FILE_BYTES
        || record.getInt() != SegmentFormat.computeChecksum(record.slice())) {
      return false;
    }
    long recordedStartNumber = record.getLong();
    long startNumber = DataDirectory.readStartNumber(dataDirectory);
    if (startNumber == 0) {
      // Disk formats before 4 have no start number, so any data of theirs precedes the record.
      return DataDirectory.isInitialized(dataDirectory) && compareLogEnd(dataDirectory, 0, 0) > 0;
    }
    return startNumber == recordedStartNumber
        ? compareLogEnd(dataDirectory, record.getLong(), record.getLong()) < 0
        : startNumber < recordedStartNumber;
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

  void writePosition(long startNumber, long generation, long segmentBytes) {
    if (channel == null) {
      return;
    }
    ByteBuffer record = ByteBuffer.allocate(FILE_BYTES);
    record.putInt(0).putLong(startNumber).putLong(generation).putLong(segmentBytes).flip();
    record.putInt(0, SegmentFormat.computeChecksum(record.slice(Integer.BYTES, BODY_BYTES)));
    try {
      channel.write(record, 0);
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
