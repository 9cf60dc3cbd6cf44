package dev.pulsecache.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoredStateTest {
  private static final String SEGMENT = "log-0000000001";
  private static final String SNAPSHOT = "snapshot-0000000001";

  @TempDir Path path;
  private DataDirectory directory;
  private byte[] firstSyncMark;

  @BeforeEach
  void writeSnapshotAndTwoBatches() throws IOException {
    directory = openDirectory("a");
    try (var writer = new LogWriter(directory, StoredState.loadFrom(directory), SyncRecord.NONE)) {
      long generation = writer.startGeneration();
      writer.appendRecords(List.of(new LogRecord.Vote(3, "b"), createEntry(11, "first")));
      writer.syncRecords();
      directory.publishSnapshot(
          SnapshotFile.writeSnapshot(
              directory.getTemporaryPath("snapshot-local"),
              2,
              10,
              output -> output.write(new byte[100])),
          generation);
      directory.deleteGenerationsBefore(generation, /* keptFile= */ null);
    }
    firstSyncMark = Files.readAllBytes(path.resolve("synced"));
    appendEntry(12, "second");
    directory.markComplete();
  }

  @AfterEach
  void closeDirectory() throws IOException {
    directory.close();
  }

  @Test
  void readsWhatWasSynced() throws IOException {
    StoredState state = StoredState.loadFrom(directory);

    assertThat(state.vote()).isEqualTo(new LogRecord.Vote(3, "b"));
    assertThat(state.snapshot().index()).isEqualTo(10);
    assertThat(loadValues()).containsExactly("first", "second");
  }

  @Test
  void entrySupersedesTheEntriesFromItsIndex() throws IOException {
    appendEntry(11, "replacement");

    assertThat(loadValues()).containsExactly("replacement");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 25, 34})
  void dropsATornTailAndAppendsAfterIt(int missingBytes) throws IOException {
    Path file = path.resolve(SEGMENT);
    int length = (int) SegmentFormat.readSegment(file, _ -> {}).validBytes() - missingBytes;
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), length));
    Files.write(path.resolve("synced"), firstSyncMark); // The sync of a torn batch never returned.

    appendEntry(12, "third");

    assertThat(loadValues()).containsExactly("first", "third");
    assertThat(directory.isComplete()).isTrue();
    assertThat(path).isDirectoryContaining("glob:**/torn-*");
  }

  @ParameterizedTest
  @CsvSource({
    SEGMENT + ",0",
    SEGMENT + ",4",
    SEGMENT + ",15",
    SEGMENT + ",30",
    SNAPSHOT + ",8",
    SNAPSHOT + ",115",
    "identity,7"
  })
  void quarantinesACorruptFile(String name, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(path.resolve(name));
    bytes[offset] ^= 1;
    Files.write(path.resolve(name), bytes);

    assertThat(loadValues()).isEmpty();
    assertThat(directory.isComplete()).isFalse();
    try (Stream<Path> files = Files.list(path)) {
      assertThat(files.filter(Files::isDirectory).findAny().orElseThrow().resolve(name))
          .hasBinaryContent(bytes);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {SEGMENT, SNAPSHOT, "identity"})
  void quarantinesTheRestWhenAFileIsMissing(String name) throws IOException {
    Files.delete(path.resolve(name));

    assertThat(loadValues()).isEmpty();
    assertThat(directory.isComplete()).isFalse();
    assertThat(directory.hasQuarantinedFiles()).isTrue();
  }

  @Test
  void readsASegmentAboveTwoGibibytes() throws IOException {
    try (var file = new RandomAccessFile(path.resolve(SEGMENT).toFile(), "rw")) {
      file.setLength((2L << 30) + 1); // Sparse.
    }

    assertThat(loadValues()).containsExactly("first", "second");
  }

  @Test
  void appendsAndReadsARecordBeyondTwoGibibytes() throws IOException {
    // Each entry supersedes the previous one, and its zeros are a hole in the file.
    var entry = new LogRecord.Entry(3, 13, new byte[16 << 20]);
    ByteBuf batch = Unpooled.buffer();
    long position = StoredState.loadFrom(directory).lastSegmentBytes();
    try (var file = new RandomAccessFile(path.resolve(SEGMENT).toFile(), "rw")) {
      for (; position <= Integer.MAX_VALUE; position += batch.readableBytes()) {
        SegmentFormat.encodeBatch(List.of(entry), position, batch.clear());
        file.seek(position);
        file.write(batch.array(), 0, batch.readableBytes() - entry.data().length);
      }
      file.setLength(position);
    }

    appendEntry(13, "third");

    assertThat(loadValues()).containsExactly("first", "second", "third");
  }

  @Test
  void verifiesAndTransfersASnapshotChunkBeyondTwoGibibytes() throws IOException {
    Path file = directory.getTemporaryPath("snapshot-sparse");
    byte[] lastChunk = "last".getBytes(UTF_8);
    var zeros = new byte[1 << 20];
    var checksum = new CRC32C();
    for (int index = 0; index < 2048; index++) {
      checksum.update(zeros, 0, zeros.length - (index == 0 ? Integer.BYTES : 0));
    }
    checksum.update(lastChunk);

    SnapshotFile.writeChunk(
        file, 0, ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
    SnapshotFile.writeChunk(file, 2048, lastChunk);

    assertThat(SnapshotFile.verifySnapshot(file).readChunk(2048)).isEqualTo(lastChunk);
  }

  @Test
  void refusesALockedDirectory() {
    assertThatIOException().isThrownBy(() -> openDirectory("a")).withMessageContaining("in use");
  }

  @Test
  void refusesAndPreservesAnotherReplicasDirectory() throws IOException {
    directory.close();
    try (DataDirectory other = openDirectory("b")) {
      assertThatIOException()
          .isThrownBy(() -> StoredState.loadFrom(other))
          .withMessageContainingAll("replica=a", "replica=b");
    }
    assertThat(loadValues()).containsExactly("first", "second");
  }

  private DataDirectory openDirectory(String localId) throws IOException {
    return new DataDirectory(path, "shard", localId, List.of("a", "b", "c"));
  }

  private void appendEntry(long index, String value) throws IOException {
    try (var writer = new LogWriter(directory, StoredState.loadFrom(directory), SyncRecord.NONE)) {
      writer.appendRecords(List.of(createEntry(index, value)));
      writer.syncRecords();
    }
  }

  private List<String> loadValues() throws IOException {
    return StoredState.loadFrom(directory).entries().stream()
        .map(entry -> new String(entry.data(), UTF_8))
        .toList();
  }

  private static LogRecord createEntry(long index, String value) {
    return new LogRecord.Entry(3, index, value.getBytes(UTF_8));
  }
}
