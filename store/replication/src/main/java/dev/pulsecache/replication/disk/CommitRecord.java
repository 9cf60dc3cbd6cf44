package dev.pulsecache.replication.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;

/**
 * A replica's commit index, in a file beside its {@link SyncRecord}. A sync record exposes only its
 * own disk, which the group must survive. A commit index beyond every log exposes the whole group.
 *
 * <p>A higher index is not synced, because the earlier one is true as well. The file has a hash of
 * the directory id, because the record of another directory may be left from another store.
 */
public final class CommitRecord {
  /** What the file holds. */
  public record Content(long index, boolean isOfThisDirectory) {
    public static final Content EMPTY = new Content(0, /* isOfThisDirectory= */ true);
  }

  private static final int FILE_BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;

  private final Path file;
  private final int directoryHash;

  public CommitRecord(Path syncRecordFile, Path dataDirectory) throws IOException {
    file = getFile(syncRecordFile);
    directoryHash = Objects.hashCode(DataDirectory.readDirectoryId(dataDirectory));
  }

  static Path getFile(Path syncRecordFile) {
    return Path.of(syncRecordFile + ".committed");
  }

  /** Returns {@link Content#EMPTY} if the file is missing or damaged. */
  public Content readContent() throws IOException {
    ByteBuffer content =
        ByteBuffer.wrap(Files.isReadable(file) ? Files.readAllBytes(file) : new byte[0]);
    if (content.remaining() != FILE_BYTES) {
      return Content.EMPTY;
    }
    long index = content.getLong(Integer.BYTES);
    int hash = content.getInt(Integer.BYTES + Long.BYTES);
    return content.equals(encodeContent(index, hash))
        ? new Content(index, hash == directoryHash)
        : Content.EMPTY;
  }

  /** Set {@code isDurable} if the previous index is no longer true. */
  public void writeIndex(long index, boolean isDurable) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.write(encodeContent(index, directoryHash), 0);
      if (isDurable) {
        channel.force(/* metaData= */ false);
      }
    } catch (NoSuchFileException _) {
      // The next write of the sync record creates the directory again.
    }
  }

  private static ByteBuffer encodeContent(long index, int directoryHash) {
    ByteBuffer content =
        ByteBuffer.allocate(FILE_BYTES).putInt(0).putLong(index).putInt(directoryHash).flip();
    return content.putInt(
        0, SegmentFormat.computeChecksum(content.slice(Integer.BYTES, FILE_BYTES - Integer.BYTES)));
  }
}
