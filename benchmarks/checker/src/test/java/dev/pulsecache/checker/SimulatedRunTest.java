package dev.pulsecache.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.checker.ReferenceExecutor.Settings;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks histories of the {@link ReferenceExecutor}. {@code -Dchecker.seeds=N} runs more seeds. */
class SimulatedRunTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long SECOND_NS = 1000 * MILLISECOND_NS;

  @TempDir Path directory;
  private long handlerRunCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("checker.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acceptsCorrectRunOfRandomWorkload(long seed) throws IOException {
    String text = new RandomWorkload(seed).generateText();
    CheckReport report =
        runAndCheck(text, new Settings(100_000, seed % 2 * 0.05, 0), seed, SECOND_NS);
    assertThat(report.examples()).as(text).isEmpty();
    assertThat(report.checkedCount()).as(text).isGreaterThan(report.replyCount() * 8 / 10);
  }

  @ParameterizedTest
  @CsvSource({
    "pullwick-peak, 0",
    "pullwick-peak, 0.2",
    "diamond-race, 0",
    "diamond-race, 0.2",
    "hot-item, 0.2",
    "dependency-overflow, 0"
  })
  void decidesEveryReplyOfCorrectRun(String name, double failureShare) throws IOException {
    CheckReport report =
        runAndCheck(
            readWorkload(name),
            new Settings(2 * MILLISECOND_NS, failureShare, 0),
            1,
            SECOND_NS / 2);
    assertThat(report.examples()).isEmpty();
    assertThat(report.checkedCount()).isEqualTo(report.replyCount()).isGreaterThan(1000);
  }

  @Test
  void decidesLongReadsOfWriteHotRow() throws IOException {
    String text =
        readWorkload("diamond-race")
            .replace("COUNTERS: 500", "COUNTERS: 1")
            .replace("[90, 500]", "[90, 5000]");
    CheckReport report =
        runAndCheck(text, new Settings(60 * MILLISECOND_NS, 0.05, 0), 1, SECOND_NS);
    assertThat(report.examples()).isEmpty();
    assertThat(report.checkedCount()).isEqualTo(report.replyCount());
    assertThat(report.ambiguousCount()).isGreaterThan(10_000);
  }

  @Test
  void decidesEveryReplyWhileNearlyAllWritesAreInDoubt() throws IOException {
    CheckReport report = checkCollapse(0);
    assertThat(report.examples()).isEmpty();
    assertThat(report.checkedCount()).isEqualTo(report.replyCount()).isGreaterThan(10_000);
  }

  @Test
  void detectsStaleRepliesWhileNearlyAllWritesAreInDoubt() throws IOException {
    assertThat(checkCollapse(SECOND_NS).violationCounts().get(Invariant.FRESHNESS)).isPositive();
  }

  private CheckReport checkCollapse(long ttlNs) throws IOException {
    String text = readWorkload("pullwick-peak").replace("USERS: 1000000", "USERS: 10000");
    return runAndCheck(
        text, new Settings(20 * MILLISECOND_NS, 0.97, ttlNs, 0.95), 1, 4 * SECOND_NS);
  }

  @Test
  void countsUncachedHandlerRuns() throws IOException {
    CheckReport report =
        runAndCheck(readWorkload("pullwick-peak"), new Settings(1000, 0, 0), 1, SECOND_NS / 2);
    assertThat(report.countUncachedHandlerRuns(0, 1)).isEqualTo(handlerRunCount);
    assertThat(report.countUncachedHandlerRuns(1, 2)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "pullwick-peak, 1000, FRESHNESS",
    "diamond-race, 2, FRESHNESS",
    "diamond-race, 2, STEP_ORDER"
  })
  void detectsResultsThatOutliveWrites(String name, long ttlMs, Invariant invariant)
      throws IOException {
    CheckReport report =
        runAndCheck(
            readWorkload(name), new Settings(100_000, 0, ttlMs * MILLISECOND_NS), 1, 2 * SECOND_NS);
    assertThat(report.violationCounts().get(invariant)).isPositive();
    assertThat(report.violationCounts().get(Invariant.DURABILITY)).isZero();
    assertThat(report.checkedCount()).isEqualTo(report.replyCount());
  }

  private static String readWorkload(String name) throws IOException {
    return Files.readString(Path.of("../workloads", name + ".yaml"));
  }

  private CheckReport runAndCheck(
      String workloadText, Settings settings, long seed, long durationNs) throws IOException {
    Workload workload = WorkloadFile.parse(workloadText, Overrides.NONE).workload();
    Path file = directory.resolve("history");
    try (var writer = new HistoryWriter(file)) {
      var executor =
          new ReferenceExecutor(workload, settings, seed, writer.createRecorder()::recordEvent);
      executor.runTraffic(durationNs);
      handlerRunCount = executor.getHandlerRunCount();
    }
    return HistoryChecker.checkHistory(workload, file, 2);
  }
}
