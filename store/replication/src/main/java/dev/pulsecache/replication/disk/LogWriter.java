package dev.pulsecache.replication.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Appends records to the log segments, with group commit.
 *
 * <p>One thread enqueues records without blocking. Any thread may call {@link #syncRecords}, which
 * writes everything enqueued as one batch. The first I/O error is permanent, because the kernel may
 * drop dirty pages after a failed sync.
 */
public final class LogWriter implements Closeable {
  /** Zeros written ahead of the log, so that most syncs change no file system metadata. */
  private static final int PREALLOCATION_BYTES = 256 << 10;

  private record Append(long generation, List<? extends LogRecord> records) {}

  private final DataDirectory directory;
  private final FileChannel markFile;
  private final SyncRecord syncRecord;
  private final Queue<Append> appends = new ConcurrentLinkedQueue<>();

  @GuardedBy("this")
  private final DiskProof proof = new DiskProof();

  private volatile PeerIndexes peerIndexes;
  private volatile long syncedIndex;

  /** Confined to the thread that enqueues. */
  private long appendGeneration;

  @GuardedBy("this")
  private long fileGeneration;

  @GuardedBy("this")
  private FileChannel file;

  @GuardedBy("this")
  private long position;

  @GuardedBy("this")
  private long fileSizeBytes;

  @GuardedBy("this")
  private @Nullable IOException failure;

  /** Continues the log after {@code state}, and makes that state durable. */
  public LogWriter(DataDirectory directory, StoredState state, SyncRecord syncRecord)
      throws IOException {
    this.syncRecord = syncRecord;
    this.directory = directory;
    appendGeneration = state.lastGeneration();
    fileGeneration = appendGeneration;
    position = state.lastSegmentBytes();
    fileSizeBytes = position;
    peerIndexes = SyncMark.readFrom(directory).peerIndexes();
    syncedIndex = state.getLastIndex();
    markFile = FileChannel.open(directory.resolveFile(SyncMark.FILE_NAME), CREATE, WRITE);
    try {
      file = openSegment(directory, fileGeneration, position);
      writeMark();
      markFile.force(true);
    } catch (IOException e) {
      markFile.close();
      throw e;
    }
  }

  /** Returns the index of the last entry that was synced. Thread-safe. */
  public long getSyncedIndex() {
    return syncedIndex;
  }

  public PeerIndexes getPeerIndexes() {
    return peerIndexes;
  }

  /** Sets what the next sync, or {@link #close}, stores. It does not block. */
  public void setPeerIndexes(PeerIndexes newIndexes) {
    peerIndexes = newIndexes;
  }

  /** Enqueues {@code records}, which become durable atomically. */
  public void appendRecords(List<? extends LogRecord> records) {
    appends.add(new Append(appendGeneration, records));
  }

  /** Directs later records to a new segment and returns its generation. */
  public long startGeneration() {
    return ++appendGeneration;
  }

  /** Blocks until every record that was enqueued before the call is durable. */
  public synchronized void syncRecords() throws IOException {
    if (failure != null) {
      throw failure;
    }
    try {
      List<LogRecord> batch = new ArrayList<>();
      for (Append append = appends.poll(); append != null; append = appends.poll()) {
        if (append.generation() != fileGeneration) {
          writeBatch(batch);
          batch.clear();
          file.close();
          fileGeneration = append.generation();
          position = 0;
          fileSizeBytes = 0;
          file = openSegment(directory, fileGeneration, 0);
        }
        batch.addAll(append.records());
      }
      writeBatch(batch);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      failure =
          new IOException(
              "Cannot write %s/%s: %s"
                  .formatted(
                      directory,
                      DataDirectory.formatFileName(DataDirectory.LOG_PREFIX, fileGeneration),
                      e.getMessage()),
              e);
      throw failure;
    }
  }

  /** Call this before {@code newIds} are stored, so that a crash leaves a proof of either start. */
  public synchronized void prepareStart(StartIds newIds, boolean isProven) throws IOException {
    proof.close();
    if (isProven) {
      proof.createFile(newIds, getPosition(newIds));
    }
  }

  /**
   * Updates the {@link StartHistory} and the {@link SyncRecord} after the start ids have changed
   * from {@code previousIds}.
   *
   * @param isDataLost whether the replica has to copy its earlier syncs from its peers, so that
   *     this start skips none of them
   */
  public synchronized void recordStart(StartIds previousIds, boolean isDataLost)
      throws IOException {
    var start =
        new StartHistory.Start(directory.getStartIds().getStartNumber(), getPosition(previousIds));
    StartHistory.updateStarts(directory, isDataLost ? null : start, syncRecord.readPosition());
    syncRecord.recordStart(getPosition(directory.getStartIds()), directory);
    DiskProof.deleteFile(previousIds);
  }

  /** Records that the log lacks nothing that its replica has ever acknowledged. */
  public synchronized void recordProof() throws IOException {
    proof.createFile(directory.getStartIds(), getPosition(directory.getStartIds()));
    proof.linkFile(directory);
  }

  @Override
  public synchronized void close() throws IOException {
    try (markFile;
        proof;
        FileChannel _ = file) {
      if (failure == null && markFile.isOpen()) {
        writeMark();
      }
    }
  }

  @GuardedBy("this")
  private SyncPosition getPosition(StartIds startIds) {
    return new SyncPosition(startIds.getStartNumber(), fileGeneration, position);
  }

  @GuardedBy("this")
  private void writeMark() throws IOException {
    markFile.write(new SyncMark(fileGeneration, position, peerIndexes).encode(), 0);
  }

  @GuardedBy("this")
  private void writeBatch(List<LogRecord> records) throws IOException {
    if (records.isEmpty()) {
      return;
    }
    ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer();
    try {
      SegmentFormat.encodeBatch(records, position, buffer);
      long endPosition = position + buffer.readableBytes();
      if (endPosition > fileSizeBytes) {
        buffer.writeZero(PREALLOCATION_BYTES);
        fileSizeBytes = endPosition + PREALLOCATION_BYTES;
      }
      while (buffer.isReadable()) {
        buffer.readBytes(file, position + buffer.readerIndex(), buffer.readableBytes());
      }
      file.force(false);
      directory.checkLocation();
      position = endPosition;
      writeMark();
      SyncPosition syncedPosition = getPosition(directory.getStartIds());
      syncRecord.writePosition(syncedPosition);
      proof.writePosition(syncedPosition);
      for (LogRecord record : records.reversed()) {
        if (record instanceof LogRecord.Entry entry) {
          syncedIndex = entry.index();
          break;
        }
      }
    } finally {
      buffer.release();
    }
  }

  private static FileChannel openSegment(DataDirectory directory, long generation, long sizeBytes)
      throws IOException {
    FileChannel segment =
        FileChannel.open(directory.getPath(DataDirectory.LOG_PREFIX, generation), CREATE, WRITE);
    try {
      segment.truncate(sizeBytes).force(true);
      directory.syncFileNames();
      return segment;
    } catch (IOException e) {
      segment.close();
      throw e;
    }
  }
}
