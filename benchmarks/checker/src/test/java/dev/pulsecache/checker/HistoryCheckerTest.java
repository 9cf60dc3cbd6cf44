package dev.pulsecache.checker;

import static dev.pulsecache.checker.Invariant.DURABILITY;
import static dev.pulsecache.checker.Invariant.FRESHNESS;
import static dev.pulsecache.checker.Invariant.MEMORY;
import static dev.pulsecache.checker.Invariant.NONDETERMINISM;
import static dev.pulsecache.checker.Invariant.QUIESCENCE;
import static dev.pulsecache.checker.Invariant.STEP_ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.checker.HistoryChecker.Source;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.RowId;
import dev.pulsecache.checker.history.Witness;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small histories with known verdicts. Most tests pair a valid history with an invalid one. */
class HistoryCheckerTest {
  private static final Workload WORKLOAD =
      WorkloadFile.parse(
              """
              name: test
              duration_s: 1
              deployment: {result_mib_per_instance: 1, dependency_mib_per_instance: 1}
              services: {test: {instances: 1, entry: true}}
              tables: {row: {service: test, key: [index], init: 0}}
              endpoints:
                test.get_sequential: {kind: read, args: [keys], returns: values, steps: [{get: row, key: [key], each: key, over: keys, mode: sequential, as: values}]}
                test.get_parallel: {kind: read, args: [keys], returns: values, steps: [{get: row, key: [key], each: key, over: keys, mode: parallel, as: values}]}
                test.get_hash: {kind: read, args: [keys], returns: "[hash(values)]", steps: [{call: test.get_parallel, args: [keys], as: values}]}
                test.get_random: {kind: read, args: [keys], returns: "[random() % 10]"}
                test.increment: {kind: write, args: [keys], returns: "[]", steps: [{put: row, key: [key], value: "old + 1", each: key, over: keys, mode: sequential}]}
                test.append_digit: {kind: write, args: [digits], steps: [{put: row, key: [0], value: "old * 10 + digits[0]"}]}
                test.copy: {kind: write, args: [keys], returns: "[]", steps: [{get: row, key: [0], as: source}, {put: row, key: [1], value: "source + 100"}]}
              streams: [{name: reads, arrival: even, rate: [[0, 1], [1, 1]], mix: [{share: 1, call: test.get_random, args: [0]}]}]
              """,
              Overrides.NONE)
          .workload();

  @TempDir Path directory;

  @Test
  void readAfterAcknowledgementMustSeeTheWrite() throws IOException {
    assertViolations(
        List.of(), createIncrement(10, 20, 0), createRead(19, 30, 0), createFinalRow(0, 1, 1));
    assertViolations(
        List.of(FRESHNESS),
        createIncrement(10, 20, 0),
        createRead(21, 30, 0),
        createFinalRow(0, 1, 1));
  }

  @Test
  void loggedPutBoundsTheCommitOfAnInDoubtWrite() throws IOException {
    Event write = new Event.InDoubtWrite(createCall("increment", 0), 10);
    Event put = new Event.LoggedPut(createPut(0, 0, 0, 1).puts().getFirst(), 40, 50);
    Event row = createFinalRow(0, 1, 1);
    assertViolations(List.of(), write, put, row, createRead(45, 46, 0), createRead(47, 48, 1));
    assertViolations(List.of(FRESHNESS), write, put, row, createRead(51, 60, 0));
    assertViolations(List.of(FRESHNESS), write, put, row, createRead(20, 39, 1));
  }

  @Test
  void loggedPutNeedsAWriteThatExplainsItAndMustNotBeLost() throws IOException {
    Event put = new Event.LoggedPut(createPut(0, 0, 0, 1).puts().getFirst(), 40, 50);
    assertViolations(List.of(DURABILITY), put, createFinalRow(0, 1, 1));
    assertViolations(
        List.of(DURABILITY), put, new Event.InDoubtWrite(createCall("increment", 0), 10));
  }

  @Test
  void readCannotSeeFutureWrite() throws IOException {
    assertViolations(
        List.of(FRESHNESS),
        createRead(1, 9, 1),
        createIncrement(10, 20, 0),
        createFinalRow(0, 1, 1));
  }

  @Test
  void onlyParallelStepsMaySeeDecreasingVersions() throws IOException {
    Event write = createIncrement(10, 20, 0);
    Event row = createFinalRow(0, 1, 1);
    assertViolations(List.of(), write, row, createRead(5, 25, 0, 1));
    assertViolations(List.of(STEP_ORDER), write, row, createRead(5, 25, 1, 0));
    assertViolations(
        List.of(),
        write,
        row,
        createReply(createCall("get_parallel", 0, 0), 5, 25, Witness.EMPTY, 1, 0));
  }

  @Test
  void laterRequestCannotSeeOlderVersion() throws IOException {
    Event write = createIncrement(10, 90, 0);
    Event row = createFinalRow(0, 1, 1);
    assertViolations(List.of(), write, row, createRead(29, 50, 0), createRead(20, 30, 1));
    assertViolations(List.of(STEP_ORDER), write, row, createRead(40, 50, 0), createRead(20, 30, 1));
  }

  @Test
  void readerOfSecondPutMustSeeTheFirst() throws IOException {
    Event write =
        createReply(
            createCall("increment", 0, 1),
            10,
            90,
            createPut(0, 0, 0, 1).concat(createPut(1, 0, 0, 1)));
    Event first = createFinalRow(0, 1, 1);
    Event second = createFinalRow(1, 1, 1);
    assertViolations(
        List.of(),
        write,
        first,
        second,
        createReply(createCall("get_sequential", 0, 1), 20, 30, Witness.EMPTY, 1, 0));
    assertViolations(
        List.of(STEP_ORDER),
        write,
        first,
        second,
        createReply(createCall("get_sequential", 1, 0), 20, 30, Witness.EMPTY, 1, 0));
  }

  @Test
  void putMustBeComputedFromFreshReads() throws IOException {
    Event write = createIncrement(10, 20, 0);
    Event row = createFinalRow(0, 1, 1);
    assertViolations(
        List.of(),
        write,
        row,
        createReply(createCall("copy"), 30, 40, createPut(1, 0, 0, 101)),
        createFinalRow(1, 1, 101));
    assertViolations(
        List.of(FRESHNESS),
        write,
        row,
        createReply(createCall("copy"), 30, 40, createPut(1, 0, 0, 100)),
        createFinalRow(1, 1, 100));
  }

  @Test
  void witnessMustMatchTheHandler() throws IOException {
    assertViolations(
        List.of(FRESHNESS), createReply(createCall("increment", 0), 1, 2, Witness.EMPTY));
    assertViolations(
        List.of(FRESHNESS),
        createReply(createCall("increment", 0), 1, 2, createPut(1, 0, 0, 1)),
        createFinalRow(1, 1, 1));
    assertViolations(
        List.of(FRESHNESS),
        createReply(createCall("increment"), 1, 2, createPut(1, 0, 0, 1)),
        createFinalRow(1, 1, 1));
  }

  @Test
  void detectsLostWrites() throws IOException {
    assertViolations(List.of(DURABILITY), createIncrement(10, 20, 0));
    assertViolations(
        List.of(DURABILITY),
        createIncrement(10, 20, 0),
        createIncrement(15, 25, 0),
        createFinalRow(0, 1, 1));
    assertViolations(List.of(DURABILITY), createIncrement(10, 20, 0), createFinalRow(0, 1, 7));
  }

  @Test
  void detectsWritesAppliedTwice() throws IOException {
    Event failedWrite = new Event.InDoubtWrite(createCall("increment", 0), 5);
    assertViolations(List.of(DURABILITY), createIncrement(10, 20, 1), createFinalRow(0, 2, 2));
    assertViolations(List.of(DURABILITY), failedWrite, createFinalRow(0, 2, 2));
    assertViolations(List.of(), failedWrite, createIncrement(10, 20, 1), createFinalRow(0, 2, 2));
  }

  @Test
  void orderOfPutsMustRespectRealTime() throws IOException {
    assertViolations(
        List.of(), createIncrement(10, 35, 1), createIncrement(30, 40, 0), createFinalRow(0, 2, 2));
    assertViolations(
        List.of(DURABILITY),
        createIncrement(10, 20, 1),
        createIncrement(30, 40, 0),
        createFinalRow(0, 2, 2));
  }

  @Test
  void failedWriteMayApplyLateOrNeverButIsNotUndone() throws IOException {
    Event failedWrite = new Event.InDoubtWrite(createCall("increment", 0), 5);
    assertViolations(List.of(), failedWrite, createRead(100, 110, 0));
    assertViolations(
        List.of(),
        failedWrite,
        createRead(100, 110, 0),
        createRead(200, 210, 1),
        createFinalRow(0, 1, 1));
    assertViolations(
        List.of(STEP_ORDER),
        failedWrite,
        createRead(100, 110, 1),
        createRead(200, 210, 0),
        createFinalRow(0, 1, 1));
    assertViolations(List.of(FRESHNESS), failedWrite, createRead(100, 110, 1));
  }

  @Test
  void derivesValuesThatNoWitnessShows() throws IOException {
    Event first = new Event.InDoubtWrite(createCall("append_digit", 3), 5);
    Event second = new Event.InDoubtWrite(createCall("append_digit", 4), 6);
    assertViolations(
        List.of(), first, second, createRead(10, 20, 0, 4, 43), createFinalRow(0, 2, 43));
    assertViolations(
        List.of(FRESHNESS), first, second, createRead(10, 20, 5), createFinalRow(0, 2, 43));
    assertViolations(List.of(DURABILITY), first, second, createFinalRow(0, 2, 45));
  }

  @Test
  void laterVersionExcludesValuesOfEarlierOne() throws IOException {
    assertViolations(
        List.of(FRESHNESS),
        new Event.InDoubtWrite(createCall("append_digit", 3), 5),
        new Event.InDoubtWrite(createCall("append_digit", 4), 6),
        createRead(10, 20, 3),
        createFinalRow(0, 2, 43));
  }

  @Test
  void decidesReadsAmongMoreInDoubtValuesThanCanBeListed() throws IOException {
    List<Event> events = new ArrayList<>();
    for (int digit = 1; digit <= 9; digit++) {
      events.add(new Event.InDoubtWrite(createCall("append_digit", digit), digit));
    }
    events.add(createFinalRow(0, 8, 12_435_689));
    events.add(createRead(20, 30, 1_243_568));
    assertViolations(List.of(), events.toArray(Event[]::new));

    events.add(createRead(20, 30, 7_000_000));
    CheckReport report = checkSources(writeSource(ClockBounds.EXACT, events.toArray(Event[]::new)));
    assertThat(report.checkedCount()).isEqualTo(1);
    assertThat(report.undecidedExamples()).singleElement().asString().contains("7000000");
  }

  @Test
  void quiescentReplyMustMatchFinalRows() throws IOException {
    Event write = createIncrement(10, 20, 0);
    assertViolations(
        List.of(), write, new Event.QuiescentReply(createRead(50, 60, 1)), createFinalRow(0, 1, 1));
    assertViolations(
        List.of(QUIESCENCE),
        write,
        new Event.QuiescentReply(createRead(50, 60, 0)),
        createFinalRow(0, 1, 1));
  }

  @Test
  void drawsMustBeUniqueAndGiveTheResult() throws IOException {
    assertViolations(List.of(), createRandomReply(13, 3), createRandomReply(23, 3));
    assertViolations(List.of(NONDETERMINISM), createRandomReply(13, 3), createRandomReply(13, 3));
    assertViolations(List.of(FRESHNESS), createRandomReply(13, 4));
  }

  @Test
  void checksBothMemoryLimits() throws IOException {
    assertViolations(List.of(), new Event.MemorySample("test-0", 0, 1 << 20, 1 << 20));
    assertViolations(
        List.of(MEMORY, MEMORY, MEMORY),
        new Event.MemorySample("test-0", 0, (1 << 20) + 1, 0),
        new Event.MemorySample("test-0", 1, 0, (1 << 20) + 1),
        new Event.OutOfMemory("test-0"));
  }

  @Test
  void replyBeyondTheSearchBudgetIsNotCountedAsChecked() throws IOException {
    Event read = createReply(createCall("get_hash", new long[40]), 5, 25, Witness.EMPTY, 12345);
    CheckReport report =
        checkSources(
            writeSource(
                ClockBounds.EXACT, createIncrement(10, 20, 0), read, createFinalRow(0, 1, 1)));
    assertThat(report.getViolationCount()).isZero();
    assertThat(report.replyCount()).isEqualTo(2);
    assertThat(report.checkedCount()).isEqualTo(1);
  }

  @Test
  void clockUncertaintyAppliesOnlyBetweenGenerators() throws IOException {
    record UncertainClock(long offsetNs) implements ClockBounds {
      @Override
      public long toEarliestNs(long localNs) {
        return localNs - offsetNs - 50;
      }

      @Override
      public long toLatestNs(long localNs) {
        return localNs - offsetNs + 50;
      }
    }
    Event write = createIncrement(10, 20, 0);
    Event row = createFinalRow(0, 1, 1);
    Source writer = writeSource(new UncertainClock(0), write, row);
    assertThat(
            checkSources(writer, writeSource(new UncertainClock(1000), createRead(1119, 1130, 0)))
                .examples())
        .isEmpty();
    assertThat(
            checkSources(writer, writeSource(new UncertainClock(1000), createRead(1121, 1130, 0)))
                .examples())
        .hasSize(1);
    assertThat(
            checkSources(writeSource(new UncertainClock(0), write, row, createRead(21, 30, 0)))
                .examples())
        .hasSize(1);
  }

  @Test
  void recentReadsAreTheLastDistinctDeterministicOnes() throws IOException {
    try (var writer = new HistoryWriter(directory.resolve("history"))) {
      var recorders = List.of(writer.createRecorder(), writer.createRecorder());
      for (int timeNs = 0; timeNs < 30_000; timeNs++) {
        recorders
            .get(timeNs % 2)
            .recordEvent(
                createReply(
                    createCall("get_parallel", timeNs / 2), timeNs, timeNs, Witness.EMPTY, 0));
      }
      recorders
          .getFirst()
          .recordEvent(createReply(createCall("get_random"), 40_000, 40_001, Witness.EMPTY, 0));
      assertThat(writer.getRecentReads())
          .hasSize(10_000)
          .startsWith(createCall("get_parallel", 14_999))
          .endsWith(createCall("get_parallel", 5_000));
    }
  }

  private void assertViolations(List<Invariant> expected, Event... events) throws IOException {
    CheckReport report = checkSources(writeSource(ClockBounds.EXACT, events));
    assertThat(report.violationCounts())
        .as("%s", report.examples())
        .allSatisfy(
            (invariant, count) ->
                assertThat(count).isEqualTo(Collections.frequency(expected, invariant)));
    if (!expected.contains(DURABILITY)) {
      assertThat(report.checkedCount()).isEqualTo(report.replyCount());
    }
  }

  private static CheckReport checkSources(Source... sources) throws IOException {
    return HistoryChecker.checkHistories(WORKLOAD, List.of(sources), 2, _ -> {});
  }

  private Source writeSource(ClockBounds clock, Event... events) throws IOException {
    Path file = Files.createTempFile(directory, "history", "");
    try (var writer = new HistoryWriter(file)) {
      List.of(events).forEach(writer.createRecorder()::recordEvent);
    }
    return new Source(file, clock);
  }

  private static Invocation createCall(String method, long... keys) {
    return new Invocation(
        WORKLOAD.getEndpoint("test." + method), ListValue.of(ListValue.ofLongs(keys)));
  }

  private static Event.Reply createReply(
      Invocation call, long sentNs, long receivedNs, Witness witness, long... result) {
    return new Event.Reply(call, sentNs, receivedNs, ListValue.ofLongs(result), witness);
  }

  /** Creates a reply that read row 0 once for each of {@code values}, sequentially. */
  private static Event.Reply createRead(long sentNs, long receivedNs, long... values) {
    return createReply(
        createCall("get_sequential", new long[values.length]),
        sentNs,
        receivedNs,
        Witness.EMPTY,
        values);
  }

  private static Event createIncrement(long sentNs, long receivedNs, long oldValue) {
    return createReply(
        createCall("increment", 0),
        sentNs,
        receivedNs,
        createPut(0, oldValue, oldValue, oldValue + 1));
  }

  private static Event createRandomReply(long draw, long result) {
    return createReply(
        createCall("get_random"), 1, 2, new Witness(List.of(), List.of(draw)), result);
  }

  private static Witness createPut(long key, long oldVersion, long oldValue, long newValue) {
    return new Witness(
        List.of(
            new Witness.Put(
                new RowId(0, ListValue.ofLongs(key)),
                oldVersion,
                Value.of(oldValue),
                Value.of(newValue))),
        List.of());
  }

  private static Event createFinalRow(long key, long version, long value) {
    return new Event.FinalRow(new RowId(0, ListValue.ofLongs(key)), version, Value.of(value));
  }
}
