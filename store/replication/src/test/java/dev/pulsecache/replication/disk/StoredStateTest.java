package dev.pulsecache.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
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

  @BeforeEach
  void writeSnapshotAndTwoBatches() throws IOException {
    directory = openDirectory("a");
    try (var writer = new LogWriter(directory, StoredState.loadFrom(directory))) {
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
      directory.deleteGenerationsBefore(generation);
    }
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
    try (var writer = new LogWriter(directory, StoredState.loadFrom(directory))) {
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
