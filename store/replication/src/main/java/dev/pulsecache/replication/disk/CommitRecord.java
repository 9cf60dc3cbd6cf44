package dev.pulsecache.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * A replica's commit index, in a file beside its {@link SyncRecord}. A sync record exposes only its
 * own disk, which the group must survive. A commit index beyond every log exposes the whole group.
 *
 * <p>The file is never synced, because any earlier version is true as well. Its checksum covers the
 * directory id, so it says nothing about another store's log.
 */
public final class CommitRecord {
  private static final int FILE_BYTES = Integer.BYTES + Long.BYTES;

  private final Path file;
  private final String directoryId;

  public CommitRecord(Path syncRecordFile, Path dataDirectory) throws IOException {
    file = getFile(syncRecordFile);
    directoryId = String.valueOf(DataDirectory.readDirectoryId(dataDirectory));
  }

  static Path getFile(Path syncRecordFile) {
    return Path.of(syncRecordFile + ".committed");
  }

  /** Returns 0 if the file is missing, damaged or of another directory. */
  public long readIndex() throws IOException {
    ByteBuffer content =
        ByteBuffer.wrap(Files.isReadable(file) ? Files.readAllBytes(file) : new byte[0]);
    if (content.remaining() != FILE_BYTES) {
      return 0;
    }
    long index = content.getLong(Integer.BYTES);
    return content.equals(encodeIndex(index)) ? index : 0;
  }

  public void writeIndex(long index) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.write(encodeIndex(index), 0);
    } catch (NoSuchFileException _) {
      // The next write of the sync record creates the directory again.
    }
  }

  private ByteBuffer encodeIndex(long index) {
    var checksum = new CRC32C();
    checksum.update((directoryId + " " + index).getBytes(UTF_8));
    return ByteBuffer.allocate(FILE_BYTES).putInt((int) checksum.getValue()).putLong(index).flip();
  }
}
