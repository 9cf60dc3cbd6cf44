package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import dev.pulsecache.protocol.Status;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * R24. The chain's service exits. Its caller is the chain's gateway, which has a caller of its own,
 * the front. The clock stands still, so no lease lapses.
 */
class ExitWitnessTest {
  private static final CallKey PAGE = createKey("page");
  private static final long SERVICE_ID = 7;

  /** The service's record, as the service and its witness see it. */
  private final class ServiceRecord implements ExitRegistry {
    @Override
    public long getProcessId() {
      return SERVICE_ID;
    }

    @Override
    public void addCallerLink(long linkId) {
      callerLinkIds.add(linkId);
    }

    @Override
    public void removeCallerLink(long linkId) {
      callerLinkIds.rem(linkId);
    }

    @Override
    public long[] findCallerLinksIfExited(long processId) {
      return hasExited ? callerLinkIds.toLongArray() : null;
    }
  }

  private record Query(
      TestChain.Pipe toWitness, TestChain.Pipe toAsker, Consumer<Frame> listener) {}

  private final TestChain chain = new TestChain(TestChain.LARGE);
  private final CacheManager front = createManager(100);
  private final CacheManager witness = createManager(200);
  private final TestChain.Connection frontToGateway = chain.new Connection(front, chain.gateway);
  private final LongArrayList callerLinkIds = new LongArrayList();
  private final List<Query> queries = new ArrayList<>();
  private boolean hasExited;
  private boolean isFrontBusy;

  @BeforeEach
  void cachePage() {
    witness.getExitTracker().joinRegistry(new ServiceRecord(), () -> null);
    chain
        .service
        .getExitTracker()
        .joinRegistry(
            new ServiceRecord(), () -> new Frame.Witness(SERVICE_ID, "witness", "host", 1));
    chain.origin.getExitTracker().startQueries(this::connect);
    chain.gateway.getExitTracker().startQueries(this::connect);
    ReadSet readSet = chain.gateway.newReadSet();
    readSet.add(chain.call("price", List.of("row"), new byte[1]));
    Outcome page = chain.gateway.save(PAGE, Status.OK, new byte[1], readSet);
    frontToGateway.upstream.respond(createRequest(PAGE), page);
    frontToGateway.receiveResponse(PAGE);
    runUntilIdle();
    assertThat(front.findEntry(PAGE)).isNotNull();
  }

  @Test
  void writeProceedsOnceEveryLevelHasSuspendedItsResults() {
    AtomicBoolean isReady = killServiceAndWrite();

    assertThat(isReady).isTrue();
    assertThat(chain.isCachedAtGateway("price")).isFalse();
    assertThat(front.findEntry(PAGE)).isNull();
    assertThat(chain.gateway.peekResult(PAGE).isValid()).as("kept for a migration").isTrue();
  }

  @Test
  void resetIsNoProof() {
    AtomicBoolean isReady = closeLinksAndWrite();

    assertThat(isReady).isFalse();
    assertThat(front.findEntry(PAGE)).isNotNull();
  }

  @Test
  void exitThatShowsAfterTheCloseIsReported() {
    AtomicBoolean isReady = closeLinksAndWrite();

    hasExited = true;
    witness.tick();
    runUntilIdle();

    assertThat(isReady).isTrue();
  }

  @Test
  void writeWaitsForACallerThatHasNotNoticed() {
    hasExited = true;
    chain.gatewayToService.setPaused(true);
    chain.serviceToOrigin.upstream.onClosed();
    AtomicBoolean isReady = chain.beginWrite("row");
    runUntilIdle();
    assertThat(isReady).isFalse();

    chain.advanceMs(2100);

    assertThat(isReady).isTrue();
    assertThat(queries).singleElement().matches(query -> query.toWitness.closeReason != null);
  }

  @Test
  void writeWaitsUntilAHigherLevelHasProcessedItsSuspension() {
    isFrontBusy = true;
    AtomicBoolean isReady = killServiceAndWrite();
    assertThat(isReady).isFalse();

    isFrontBusy = false;
    runUntilIdle();
    assertThat(isReady).isTrue();
  }

  @Test
  void writeWaitsForAnEarlierInvalidationOfAHigherLevel() {
    frontToGateway.setPaused(true);
    chain.beginWrite("row");
    runUntilIdle();

    assertThat(killServiceAndWrite()).isFalse();
  }

  @Test
  void closedLinkOfAHigherLevelConfirmsNothing() {
    frontToGateway.setPaused(true);
    frontToGateway.upstream.onClosed();

    assertThat(killServiceAndWrite()).isFalse();
  }

  @Test
  void holderOfVersion1ConfirmsNothing() {
    frontToGateway.toHolder.wireVersion = ClusterVersion.V1.getWireVersion();

    assertThat(killServiceAndWrite()).isFalse();
  }

  @Test
  void fenceFollowsTheSuspensionsOfItsSlice() {
    frontToGateway.setPaused(true);

    killServiceAndWrite();

    assertThat(frontToGateway.toHolder.frames)
        .filteredOn(frame -> frame instanceof Frame.Suspend || frame instanceof Frame.Fence)
        .hasExactlyElementsOfTypes(Frame.Suspend.class, Frame.Fence.class);
  }

  @Test
  void answerToAnEarlierFenceDoesNotConfirmALaterChange() {
    GrantorLink link = frontToGateway.upstream;
    var isConfirmed = new AtomicBoolean();
    frontToGateway.setPaused(true);
    link.fences.recordChange();
    LinkFences.awaitHolders(chain.gateway, 0, () -> {});
    var first = (Frame.Fence) frontToGateway.toHolder.frames.getLast();
    link.fences.recordChange();
    LinkFences.awaitHolders(chain.gateway, 0, () -> isConfirmed.set(true));

    link.receive(new Frame.FenceAck(first.fenceId(), first.height()));

    assertThat(isConfirmed).isFalse();
  }

  @Test
  void recordHoldsOnlyLinksThatMayHaveGrants() {
    assertThat(callerLinkIds.toLongArray())
        .containsExactly(chain.gatewayToService.downstream.publicId);

    chain.gatewayToService.upstream.onClosed();
    chain.advanceMs(2100);

    assertThat(callerLinkIds.toLongArray()).isEmpty();
  }

  @Test
  void grantsThatPrecedeTheRecordAreInIt() {
    callerLinkIds.clear();

    chain.gateway.getExitTracker().joinRegistry(new ServiceRecord(), () -> null);

    assertThat(callerLinkIds.toLongArray()).containsExactly(frontToGateway.downstream.publicId);
  }

  private CacheManager createManager(long incarnationId) {
    return new CacheManager(chain.clock, TestChain.SETTINGS, TestChain.LARGE, incarnationId);
  }

  private FrameSink connect(Frame.Witness unusedAddress, Consumer<Frame> listener) {
    var query = new Query(new TestChain.Pipe(), new TestChain.Pipe(), listener);
    query.toWitness.receiver = witness.openGrantorLink(query.toAsker, "asker");
    queries.add(query);
    return query.toWitness;
  }

  private AtomicBoolean killServiceAndWrite() {
    hasExited = true;
    return closeLinksAndWrite();
  }

  private AtomicBoolean closeLinksAndWrite() {
    chain.serviceToOrigin.setPaused(true);
    chain.gatewayToService.setPaused(true);
    chain.serviceToOrigin.upstream.onClosed();
    chain.gatewayToService.downstream.onClosed();
    AtomicBoolean isReady = chain.beginWrite("row");
    runUntilIdle();
    return isReady;
  }

  private void runUntilIdle() {
    for (int round = 0; round < 20; round++) {
      chain.origin.tick();
      chain.runUntilIdle();
      if (!isFrontBusy) {
        front.runPendingWork();
      }
      for (Query query : queries) {
        query.toWitness.deliverControlFrames();
        while (!query.toAsker.frames.isEmpty()) {
          query.listener.accept(query.toAsker.frames.remove());
        }
      }
    }
  }
}
