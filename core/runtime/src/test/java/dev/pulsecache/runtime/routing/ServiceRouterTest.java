package dev.pulsecache.runtime.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.CacheManager;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.call.Peer;
import dev.pulsecache.runtime.call.Route;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.LinkSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServiceRouterTest {
  private static final int KEY_COUNT = 4_000;

  @AutoClose private final IoLoop loop = new EpollLoop("unused");

  private final ManualClock clock = new ManualClock(0);
  private final Caller caller =
      new Caller(
          ChannelFactory.LOOPBACK.createTransport(loop, "test", "caller", LinkSettings.DEFAULT),
          new CacheManager(clock, LeaseSettings.DEFAULT, new MemoryLimits(1 << 20, 1 << 20), 0),
          clock,
          new Random(0));

  private ServiceRouter createRouter(String callerId, int instanceCount, int subsetSize) {
    var router = new ServiceRouter(callerId);
    router.setPeers(createPeers(instanceCount), subsetSize, CallerLocation.NO_ZONE);
    return router;
  }

  private List<Peer> createPeers(int instanceCount) {
    return IntStream.range(0, instanceCount)
        .mapToObj(index -> new Peer(caller, Address.ofLoopback(index + 1), "leaf-" + index))
        .toList();
  }

  private static List<String> getOwners(ServiceRouter router) {
    return LongStream.range(0, KEY_COUNT)
        .mapToObj(key -> router.createRoute(key, RequestKind.READ_UNSAVED).selectPeer().getId())
        .toList();
  }

  @Test
  void callFailsOverFromAnInstanceWithoutItsEndpoint() {
    var route = createRouter("a", 2, 8).createRoute(1, RequestKind.READ);
    Peer foreign = route.selectPeer();

    assertThat(route.handleFailedResponse(foreign, Status.UNKNOWN_ENDPOINT, new byte[0])).isZero();
    assertThat(route.selectPeer()).isNotEqualTo(foreign);
  }

  @Test
  void prefersAnUnhealthyInstanceToOnesThatAreDown() throws IOException {
    Address unusedAddress = PortAllocator.allocateAddress();
    List<Peer> peers =
        IntStream.range(0, 3)
            .mapToObj(index -> new Peer(caller, unusedAddress, "leaf-" + index))
            .toList();
    var router = new ServiceRouter("a");
    router.setPeers(peers, 8, CallerLocation.NO_ZONE);
    List<Peer> crashedPeers = peers.subList(0, 2);
    loop.runUnlessStopped(() -> crashedPeers.forEach(Peer::measureRoundTrip));
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> loop.submit(() -> crashedPeers.stream().allMatch(Peer::isDown)).join());
    peers.getLast().recordApplicationDown();

    assertThat(loop.submit(() -> getOwners(router)).join()).containsOnly("leaf-2");
  }

  @Test
  void callersAgreeOnOwnersWhenTheSubsetCoversTheService() {
    assertThat(getOwners(createRouter("a", 8, 8))).isEqualTo(getOwners(createRouter("b", 8, 8)));
  }

  @Test
  void newInstanceTakesItsShareGraduallyFromThePreviousOwners() {
    ServiceRouter router = createRouter("a", 3, 8);
    List<String> before = getOwners(router);

    router.setPeers(createPeers(4), 8, CallerLocation.NO_ZONE);
    assertThat(getOwners(router)).isEqualTo(before);
    clock.nowNs += 2_500_000_000L;
    int earlyCount = Collections.frequency(getOwners(router), "leaf-3");
    clock.nowNs += 7_500_000_000L;
    int finalCount = Collections.frequency(getOwners(router), "leaf-3");

    assertThat(finalCount).isBetween(KEY_COUNT / 5, KEY_COUNT / 3);
    assertThat(earlyCount).isBetween(finalCount / 5, finalCount / 3);
  }

  @Test
  void keysLeaveAnInstanceOnlyWhileItStaysSlow() {
    var router = new ServiceRouter("a");
    List<Peer> peers = createPeers(4);
    router.setPeers(peers, 8, CallerLocation.NO_ZONE);
    List<String> owners = getOwners(router);
    int ownedCount = Collections.frequency(owners, "leaf-0");

    recordSlowCalls(peers.getFirst(), 1000);
    assertThat(getOwners(router)).isEqualTo(owners);

    recordSlowCalls(peers.getFirst(), 5000);
    List<String> moved = getOwners(router);
    assertThat(Collections.frequency(moved, "leaf-0")).isBetween(ownedCount / 20, ownedCount / 5);
    assertThat(getOwners(router)).isEqualTo(moved);

    clock.nowNs += 10_000_000_000L;
    assertThat(getOwners(router)).isEqualTo(owners);
  }

  private void recordSlowCalls(Peer peer, int durationMs) {
    for (int step = 0; step < durationMs; step++) {
      clock.nowNs += 1_000_000;
      peer.getKeyShare().recordCall(true, clock.nowNs);
    }
  }

  @ParameterizedTest
  @CsvSource({"READ_UNSAVED, 200", "READ, 32", "WRITE, 16"})
  void subsetSizeDependsOnTheKindOfCall(RequestKind kind, int expectedCount) {
    ServiceRouter router = createRouter("a", 200, 256);
    LongFunction<Peer> findPeer = key -> router.createRoute(key, kind).selectPeer();
    // The first pass reaches owners until it finds that they are too many.
    assertThat(LongStream.range(0, KEY_COUNT).mapToObj(findPeer).distinct())
        .hasSizeLessThanOrEqualTo(2 * expectedCount);

    assertThat(LongStream.range(0, KEY_COUNT).mapToObj(findPeer).distinct()).hasSize(expectedCount);
  }

  @Test
  void hotKeySpreadsOnlyFromACallerThatSeesTheWholeService() {
    List<String> owners = getOwners(createRouter("a", 50, 256));
    ServiceRouter wide = createRouter("b", 50, 256);
    ServiceRouter narrow = createRouter("c", 50, 256);
    List<String> wideTargets = new ArrayList<>();
    int movedCount = 0;
    for (int key = 0; key < KEY_COUNT; key++) {
      String target = wide.createRoute(key, RequestKind.READ_UNSAVED).selectPeer().getId();
      movedCount += target.equals(owners.get(key)) ? 0 : 1;
      wideTargets.add(target);
      if (key % 4 == 0) {
        wideTargets.add(wide.createRoute(7, RequestKind.READ_UNSAVED).selectPeer().getId());
      }
      int narrowKey = key % 20 == 0 ? key % 100 : 7;
      assertThat(narrow.createRoute(narrowKey, RequestKind.READ_UNSAVED).selectPeer().getId())
          .isEqualTo(owners.get(narrowKey));
    }

    assertThat(Collections.frequency(wideTargets, owners.get(7)))
        .isLessThan(4 * wideTargets.size() / 50);
    assertThat(movedCount).isLessThan(KEY_COUNT / 10);
  }

  @Test
  void subsetsAreBoundedAndCoverTheService() {
    Set<String> reachedIds = new HashSet<>();
    for (int index = 0; index < 100; index++) {
      ServiceRouter router = createRouter("front-" + index, 50, 8);
      assertThat(Set.copyOf(getOwners(router))).hasSizeLessThanOrEqualTo(2 * 8);
      Set<String> subset = Set.copyOf(getOwners(router));
      assertThat(subset).hasSize(8);
      reachedIds.addAll(subset);
    }

    assertThat(reachedIds).hasSize(50);
  }

  @Test
  void instanceOfLargeServiceReceivesOnlyItsBlockOfKeys() {
    Set<Integer> receivedKeys = new HashSet<>();
    for (int index = 0; index < 100; index++) {
      List<String> owners = getOwners(createRouter("front-" + index, 64, 8));
      IntStream.range(0, KEY_COUNT)
          .filter(key -> owners.get(key).equals("leaf-20"))
          .forEach(receivedKeys::add);
    }

    assertThat(receivedKeys).hasSizeBetween(KEY_COUNT / 10, KEY_COUNT / 6);
  }

  @Test
  void retriesOfStalledReadsAreLimitedToOneBurstAndASmallShare() {
    ServiceRouter router = createRouter("a", 8, 8);

    assertThat(
            LongStream.range(0, 100_000)
                .mapToObj(
                    key -> {
                      caller.getRetryBudget().recordCall();
                      return router.createRoute(key, RequestKind.READ_UNSAVED);
                    })
                .filter(route -> route.shouldRetryStalled(route.selectPeer()))
                .count())
        .isBetween(5_000L, 6_000L);
  }

  @Test
  void shedCallSpillsOnceButDeeperOverloadIsNotRetried() {
    Route route = createRouter("a", 8, 8).createRoute(1, RequestKind.WRITE);
    Peer owner = route.selectPeer();
    byte[] deeperFailure = "stock.get: the instance is overloaded".getBytes(UTF_8);
    assertThat(route.handleFailedResponse(owner, Status.OVERLOADED, deeperFailure))
        .isEqualTo(Route.NO_RETRY);

    assertThat(route.handleFailedResponse(owner, Status.OVERLOADED, Failures.SHED.body())).isZero();
    Peer secondChoice = route.selectPeer();

    assertThat(secondChoice).isNotEqualTo(owner);
    assertThat(route.handleFailedResponse(secondChoice, Status.OVERLOADED, Failures.SHED.body()))
        .isEqualTo(Route.NO_RETRY);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, false"})
  void readOutlastsLinksOfTwoUnhealthyInstancesOnlyIfTheyWereOpen(
      boolean wasSent, boolean isRetried) {
    var router = new ServiceRouter("a");
    List<Peer> peers = createPeers(2);
    router.setPeers(peers, 8, CallerLocation.NO_ZONE);
    peers.forEach(Peer::recordApplicationDown);
    Route route = router.createRoute(1, RequestKind.READ);

    assertThat(route.handleLinkFailure(route.selectPeer(), wasSent)).isZero();
    assertThat(route.handleLinkFailure(route.selectPeer(), wasSent))
        .isEqualTo(isRetried ? 0 : Route.NO_RETRY);
  }

  @Test
  void stallAndFailureOfOneLinkCountAsOneLostAttempt() {
    Route route = createRouter("a", 2, 8).createRoute(1, RequestKind.READ);
    assertThat(route.shouldRetryStalled(route.selectPeer())).isTrue();

    assertThat(route.handleLinkFailure(route.selectPeer(), true)).isZero();
    assertThat(route.handleLinkFailure(route.selectPeer(), true)).isZero();
    assertThat(route.handleLinkFailure(route.selectPeer(), true)).isEqualTo(Route.NO_RETRY);
  }
}
