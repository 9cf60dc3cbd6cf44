package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A holder that stays slow or unreachable stops delaying writes (R21). */
class SlowHolderTest {
  private final TestChain chain = new TestChain(TestChain.LARGE);
  private final CacheManager holder =
      new CacheManager(chain.clock, TestChain.SETTINGS, TestChain.LARGE, 100);
  private final TestChain.Connection connection = chain.new Connection(holder, chain.origin);
  private final List<TestChain.Pipe> slowPipes = new ArrayList<>(List.of(connection.toGrantor));

  @Test
  void slowHolderHasNoGrantsUntilItIsFastAgain() {
    readRow("never written");
    assertThat(readAndWrite(5)).isInstanceOf(CachedResponse.class);
    assertThat(readAndWrite(25)).isInstanceOf(Outcome.Unsaved.class);
    assertThat(connection.upstream.grantCount).isZero();

    slowPipes.clear();
    assertThat(readAndWrite(12)).isInstanceOf(CachedResponse.class);
  }

  @Test
  void holderThatWasPausedOnceKeepsItsGrants() {
    var entry = (CachedResponse) readRow("never written");
    readRow("written");
    connection.toHolder.isPaused = true;
    chain.beginWrite("written");
    chain.advanceMs(5000);
    connection.toHolder.isPaused = false;
    chain.runUntilIdle();

    readAndWrite(3); // It is slow for a moment, because of its backlog.

    assertThat(entry.isValid()).isTrue();
  }

  @Test
  void holderThatStallsRepeatedlyKeepsItsGrants() {
    var entry = (CachedResponse) readRow("never written");
    for (int stall = 0; stall < 8; stall++) {
      readRow("written" + stall);
      connection.toHolder.isPaused = true;
      chain.beginWrite("written" + stall);
      for (int step = 0; step < 4; step++) {
        advance200Ms();
      }
      connection.toHolder.isPaused = false;
      chain.runUntilIdle();
    }

    assertThat(entry.isValid()).isTrue();
  }

  @Test
  void slowAnswerBeforeAnIdlePeriodCostsNoGrants() {
    var entry = (CachedResponse) readRow("never written");
    readAndWrite(2);
    connection.upstream.receive(new Frame.EndLease());
    chain.advanceMs(5000);

    connection.upstream.receive(new Frame.ClockSample(chain.clock.nowNs));
    connection.toGrantor.isPaused = true;
    chain.advanceMs(400);
    connection.toGrantor.isPaused = false;
    advance200Ms();

    assertThat(entry.isValid()).isTrue();
  }

  @Test
  void holdersThatAreAllSlowKeepGettingGrants() {
    slowPipes.add(chain.serviceToOrigin.toGrantor);

    assertThat(readAndWrite(30)).isInstanceOf(CachedResponse.class);
  }

  @Test
  void slowHolderKeepsItsGrantsUntilItsCallersHaveLeft() {
    var toCaller = new TestChain.Pipe();
    GrantorLink caller = holder.openGrantorLink(toCaller, "caller");
    caller.receive(new Frame.ClockSample(0));
    ReadSet readSet = holder.newReadSet();
    readSet.add(readRow("never written"));
    CallKey page = createKey("page");
    caller.respond(createRequest(page), holder.save(page, Status.OK, new byte[1], readSet));
    long grantId = ((Frame.SavedResponse) toCaller.frames.getLast()).grantId();
    assertThat(readAndWrite(30)).isInstanceOf(CachedResponse.class);

    caller.receive(new Frame.Release(new long[] {grantId}));

    assertThat(readAndWrite(12)).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  void holderThatSendsButDoesNotReceiveLosesItsLease() {
    readRow("first");
    readRow("second");
    connection.toHolder.isPaused = true;
    chain.beginWrite("first");
    for (int step = 0; step < 22; step++) {
      advance200Ms();
    }

    var isReady = chain.beginWrite("second");
    chain.runUntilIdle();
    assertThat(isReady).isTrue();
  }

  /** Returns the outcome of the last read. */
  private Outcome readAndWrite(int repetitionCount) {
    for (int repetition = 0; repetition < repetitionCount; repetition++) {
      readRow("row");
      WriteBarrier barrier =
          chain.origin.beginWrite(List.of(createKey("row").getArgument()), () -> {});
      slowPipes.forEach(pipe -> pipe.isPaused = true);
      advance200Ms();
      // Frames are delivered only after a further delay in which nothing is sent.
      chain.clock.nowNs += 100_000_000;
      slowPipes.forEach(pipe -> pipe.isPaused = false);
      chain.runUntilIdle();
      barrier.release();
    }
    return readRow("row");
  }

  private Outcome readRow(String row) {
    CallKey key = createKey(row);
    connection.downstream.prepareRead();
    chain.origin.read(
        connection.upstream, createRequest(key), key.getArgument(), () -> new byte[1]);
    chain.origin.runPendingWork();
    return connection.receiveResponse(key);
  }

  private void advance200Ms() {
    holder.tick();
    holder.runPendingWork();
    chain.advanceMs(200);
    holder.runPendingWork();
  }
}
