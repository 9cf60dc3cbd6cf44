package dev.pulsecache.replication.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.pulsecache.replication.StateMachine;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * A checksummed file that holds the state after the entry at {@code index} of {@code term}.
 *
 * @param chunkChecksums computed when the whole file was verified, to detect later damage
 */
public record SnapshotFile(
    Path path, int term, long index, long sizeBytes, List<Integer> chunkChecksums) {
  /** The unit in which snapshots are written and transferred. */
  private static final int CHUNK_BYTES = 1 << 20;

  private static final int HEADER_BYTES = 16;

  /** Serializes {@code snapshot} to {@code path}. */
  public static SnapshotFile writeSnapshot(
      Path path, int term, long index, StateMachine.Snapshot snapshot) throws IOException {
    var checksum = new CRC32C();
    // DSYNC keeps at most one chunk dirty, so a log sync never queues behind a whole snapshot.
    try (OutputStream file = Files.newOutputStream(path, CREATE, TRUNCATE_EXISTING, WRITE, DSYNC)) {
      file.write(new byte[Integer.BYTES]);
      var output =
          new DataOutputStream(
              new BufferedOutputStream(new CheckedOutputStream(file, checksum), CHUNK_BYTES));
      output.writeInt(term);
      output.writeLong(index);
      snapshot.writeTo(output);
      output.flush();
    }
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.writeInt((int) checksum.getValue());
    }
    return verifySnapshot(path);
  }

  /** Reads the header of {@code path} and verifies the checksum of the whole file. */
  public static SnapshotFile verifySnapshot(Path path) throws IOException {
    long sizeBytes = Files.size(path);
    if (sizeBytes < HEADER_BYTES) {
      throw new CorruptDataException(path, "truncated to " + sizeBytes + " bytes");
    }
    try (InputStream input = openStream(path)) {
      input.mark(HEADER_BYTES);
      ByteBuffer header = ByteBuffer.wrap(input.readNBytes(HEADER_BYTES));
      input.reset();
      var checksum = new CRC32C();
      List<Integer> chunkChecksums = new ArrayList<>();
      var chunk = new byte[CHUNK_BYTES];
      for (int length; (length = input.readNBytes(chunk, 0, CHUNK_BYTES)) > 0; ) {
        int offset = chunkChecksums.isEmpty() ? Integer.BYTES : 0;
        checksum.update(chunk, offset, length - offset);
        chunkChecksums.add(computeChecksum(chunk, length));
      }
      if ((int) checksum.getValue() != header.getInt()) {
        throw new CorruptDataException(path, "checksum mismatch");
      }
      return new SnapshotFile(path, header.getInt(), header.getLong(), sizeBytes, chunkChecksums);
    }
  }

  /** Writes a chunk that {@link #readChunk} returned on another replica. */
  public static void writeChunk(Path path, int chunkIndex, byte[] chunk) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rwd")) {
      file.seek((long) chunkIndex * CHUNK_BYTES);
      file.write(chunk);
    }
  }

  public int getChunkCount() {
    return chunkChecksums.size();
  }

  /** Throws if the chunk has changed since the file was verified. */
  public byte[] readChunk(int chunkIndex) throws IOException {
    long position = (long) chunkIndex * CHUNK_BYTES;
    var chunk = new byte[(int) Math.min(CHUNK_BYTES, sizeBytes - position)];
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      file.seek(position);
      file.readFully(chunk);
    }
    if (computeChecksum(chunk, chunk.length) != chunkChecksums.get(chunkIndex)) {
      throw new CorruptDataException(path, "checksum mismatch in chunk " + chunkIndex);
    }
    return chunk;
  }

  public void restoreInto(StateMachine stateMachine) throws IOException {
    try (InputStream input = openStream(path)) {
      input.skipNBytes(HEADER_BYTES);
      stateMachine.restoreSnapshot(input);
    }
  }

  public void previewIn(StateMachine stateMachine) throws IOException {
    try (InputStream input = openStream(path)) {
      input.skipNBytes(HEADER_BYTES);
      stateMachine.previewSnapshot(input);
    }
  }

  SnapshotFile withPath(Path newPath) {
    return new SnapshotFile(newPath, term, index, sizeBytes, chunkChecksums);
  }

  private static int computeChecksum(byte[] chunk, int length) {
    var checksum = new CRC32C();
    checksum.update(chunk, 0, length);
    return (int) checksum.getValue();
  }

  private static InputStream openStream(Path path) throws IOException {
    return new BufferedInputStream(Files.newInputStream(path), CHUNK_BYTES);
  }
}
