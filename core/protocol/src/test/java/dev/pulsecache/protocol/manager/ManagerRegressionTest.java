package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.Status;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Faults that other caches have shipped, and that need a manual clock or very many records.
 * docs/internals/verification.md lists the cases.
 */
class ManagerRegressionTest {
  private static final List<String> ROWS = List.of("row");

  private final TestChain chain = new TestChain(new MemoryLimits(1000, 1 << 24));

  /** Regression case 4. */
  @Test
  void outputOfAHandlerThatOutlastsItsLeaseIsNeverServed() {
    ReadSet readSet = chain.service.newReadSet();
    readSet.add(chain.readRow("row"));
    assertThat(readSet.getUnsavedReason()).isNull();
    chain.serviceToOrigin.toHolder.isPaused = true;

    AtomicBoolean isWriteReady = chain.beginWrite("row");
    chain.advanceMs(2100);

    assertThat(isWriteReady).isTrue();
    Outcome page = chain.service.save(createKey("page"), Status.OK, new byte[1], readSet);
    chain.gatewayToService.upstream.respond(TestChain.createRequest(createKey("page")), page);
    chain.gatewayToService.receiveResponse(createKey("page"));
    for (int tick = 0; tick < 200; tick++) {
      assertThat(chain.isCachedAtGateway("page")).isFalse();
      assertThat(chain.service.findResult(createKey("page"))).isNull();
      chain.serviceToOrigin.toHolder.isPaused = tick < 100;
      chain.advanceMs(20);
    }
    assertThat(chain.service.peekResult(createKey("page"))).isNull();
  }

  /** Regression case 6. */
  @Test
  void queuedLeaseDoesNotReviveTheEntryOfAResumedHolder() {
    // The chain never ticks this holder.
    var holder = new CacheManager(chain.clock, TestChain.SETTINGS, TestChain.LARGE, 0);
    TestChain.Connection connection = chain.new Connection(holder, chain.origin);
    chain.runUntilIdle();
    CallKey key = createKey("row");
    readAtOrigin(connection.upstream, key);
    connection.receiveResponse(key);
    assertThat(holder.findEntry(key)).isNotNull();

    connection.toHolder.isPaused = true;
    chain.advanceMs(1100);
    AtomicBoolean isWriteReady = chain.beginWrite("row");
    chain.advanceMs(2000);

    assertThat(isWriteReady).isTrue();
    assertThat(connection.toHolder.frames).first().isInstanceOf(Frame.Lease.class);
    assertThat(holder.findEntry(key)).isNull();
    for (Frame frame : connection.toHolder.frames) {
      connection.downstream.receive(frame);
      assertThat(holder.findEntry(key)).as("entry after %s", frame).isNull();
    }
    holder.runPendingWork();
    assertThat(holder.findEntry(key)).isNull();
  }

  /** Regression case 7. A million keys include about a hundred pairs with equal hash codes. */
  @Test
  void millionCallsEachGetTheirOwnAnswer() {
    var manager = new CacheManager(chain.clock, TestChain.SETTINGS, TestChain.LARGE, 0);
    List<CallKey> keys =
        IntStream.range(0, 1_000_000).mapToObj(index -> createKey("call" + index)).toList();
    assertThat(keys.stream().mapToInt(CallKey::hashCode).distinct().count())
        .isLessThan(keys.size());

    keys.forEach(key -> manager.save(key, Status.OK, key.getArgument(), manager.newReadSet()));

    assertThat(keys)
        .allMatch(key -> Arrays.equals(manager.findResult(key).body(), key.getArgument()));
  }

  /** Regression case 12. */
  @Test
  void memoryLevelsOffWhileTenThousandHoldersComeAndGo() {
    long initialBytes = chain.origin.getStats().dependencyBytes();
    long[] bytesByRound = new long[100];
    for (int round = 0; round < bytesByRound.length; round++) {
      for (int holder = 0; holder < 100; holder++) {
        GrantorLink link = chain.origin.openGrantorLink(new TestChain.Pipe(), "holder");
        link.receive(new Frame.Identify(1000L * round + holder + 1000));
        link.receive(new Frame.ClockSample(0));
        List.of("a", "b", "c").forEach(row -> readAtOrigin(link, createKey(row)));
        link.onClosed();
      }
      chain.advanceMs(500);
      bytesByRound[round] = chain.origin.getStats().dependencyBytes();
    }

    assertThat(bytesByRound[99]).isGreaterThan(initialBytes).isEqualTo(bytesByRound[9]);
    chain.advanceMs(2100);
    assertThat(chain.origin.getStats().dependencyBytes()).isEqualTo(initialBytes);
    assertThat(chain.origin.getStats().grantorLinkCount()).isEqualTo(1);
  }

  /** Regression case 13. */
  @Test
  void outerResultIsInvalidatedAfterItsInnerValueWasEvicted() {
    chain.rows.put("row", "x".repeat(400));
    Outcome innerEntry = chain.readRow("row");
    assertThat(chain.service.findEntry(createKey("row"))).isSameAs(innerEntry);
    chain.call("outer", ROWS, new byte[1]);
    for (int index = 0; index < 60; index++) {
      chain.rows.put("other" + index / 3, "x".repeat(400));
      chain.readRow("other" + index / 3);
    }
    chain.advanceMs(1100); // Any release has reached the origin.
    assertThat(chain.service.findEntry(createKey("row"))).isNull();
    assertThat(chain.isCachedAtGateway("outer")).isTrue();

    AtomicBoolean isWriteReady = chain.beginWrite("row");
    chain.runUntilIdle();

    assertThat(isWriteReady).isTrue();
    assertThat(chain.isCachedAtGateway("outer")).isFalse();
  }

  private void readAtOrigin(GrantorLink link, CallKey key) {
    chain.origin.read(link, createRequest(key), key.getArgument(), () -> new byte[1]);
    chain.origin.runPendingWork();
  }
}
