package dev.pulsecache.protocol.manager;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CoalescerTest implements Coalescer.Driver<String> {
  private static final CallKey KEY = TestChain.createKey("row");

  private final TestChain chain = new TestChain(TestChain.LARGE);
  private final Coalescer<String> coalescer = new Coalescer<>(chain.clock, this);
  private final List<Coalescer.Execution<String>> executions = new ArrayList<>();
  private final List<String> answeredReads = new ArrayList<>();

  @Override
  public void start(Coalescer.Execution<String> execution) {
    executions.add(execution);
  }

  @Override
  public void deliver(String read, Outcome outcome) {
    answeredReads.add(read);
  }

  @Override
  public int getRank(String read) {
    return read.startsWith("high") ? 1 : 0;
  }

  @BeforeEach
  void submitReads() {
    List.of("a", "b", "c").forEach(read -> coalescer.submit(KEY, read));
  }

  private void completeUnsaved(UnsavedReason reason) {
    coalescer.complete(executions.getLast(), new Outcome.Unsaved(Status.OK, new byte[0], reason));
  }

  @Test
  void lateReadsUseServableOutcome() {
    coalescer.complete(executions.getFirst(), chain.readRow("row"));
    assertThat(answeredReads).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(executions).hasSize(1);
  }

  @Test
  void lateReadsShareNextExecutionAfterInvalidation() {
    Outcome outcome = chain.readRow("row");
    chain.beginWrite("row");
    chain.runUntilIdle();
    coalescer.complete(executions.getFirst(), outcome);
    assertThat(answeredReads).containsExactly("a");
    assertThat(executions.getLast().getReads()).containsExactly("b", "c");
  }

  @Test
  void nondeterministicOutcomeReachesOneRead() {
    completeUnsaved(UnsavedReason.WRITE_IN_PROGRESS);
    completeUnsaved(UnsavedReason.NONDETERMINISTIC);
    assertThat(answeredReads).containsExactly("a", "b");
    assertThat(executions.getLast().getReads()).containsExactly("c");
  }

  @Test
  void startsNextExecutionSoonerOnlyAfterRaceWithWrite() {
    coalescer.complete(
        executions.getLast(), new Outcome.Unsaved(Status.FAILED, new byte[0], UnsavedReason.ERROR));
    submitTwoReads10MsApart();
    assertThat(executions).hasSize(2);

    completeUnsaved(UnsavedReason.INVALIDATED);
    submitTwoReads10MsApart();
    assertThat(executions).hasSize(4);
  }

  @Test
  void startsExecutionWithinTwoSecondsHoweverManyAreStalled() {
    for (int stalledCount = 1; stalledCount < 12; stalledCount++) {
      coalescer.submit(KEY, "d");
      chain.advanceMs(2000);
      coalescer.tick();

      assertThat(executions).hasSize(stalledCount + 1);
    }
  }

  @Test
  void readOfHigherRankStartsOneExecutionAtOnce() {
    coalescer.submit(KEY, "high-1");
    coalescer.submit(KEY, "high-2");

    assertThat(executions).hasSize(2);
    assertThat(executions.getLast().getReads()).containsExactly("high-1", "b", "c");
  }

  @Test
  void lateReadOfHighestRankLeadsTheNextExecution() {
    List.of("high-1", "d", "high-2").forEach(read -> coalescer.submit(KEY, read));

    completeUnsaved(UnsavedReason.WRITE_IN_PROGRESS);

    assertThat(executions.getLast().getReads()).containsExactly("high-2", "d");
  }

  @Test
  void finishedExecutionLendsItsRankToNoOther() {
    coalescer.submit(KEY, "high-1");
    completeUnsaved(UnsavedReason.WRITE_IN_PROGRESS);

    coalescer.submit(KEY, "high-2");

    assertThat(executions.getLast().getReads()).containsExactly("high-2");
  }

  private void submitTwoReads10MsApart() {
    coalescer.submit(KEY, "d");
    chain.advanceMs(10);
    coalescer.submit(KEY, "e");
  }

  @Test
  void stalledExecutionDoesNotStallLaterReads() {
    chain.advanceMs(100);
    coalescer.tick();
    completeUnsaved(UnsavedReason.WRITE_IN_PROGRESS);
    assertThat(answeredReads).containsExactly("b", "c");
  }
}
