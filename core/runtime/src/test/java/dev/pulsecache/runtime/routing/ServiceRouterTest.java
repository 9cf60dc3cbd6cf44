package dev.pulsecache.runtime.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.Address;
import dev.pulsecache.protocol.CacheManager;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.call.Peer;
import dev.pulsecache.runtime.call.Route;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.LinkSettings;
import dev.pulsecache.transport.SystemClock;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ServiceRouterTest {
  private static final int KEY_COUNT = 4_000;

  @AutoClose private final IoLoop loop = new EpollLoop("unused");
  private final Caller caller =
      new Caller(
          ChannelFactory.LOOPBACK.createTransport(loop, "test", "caller", LinkSettings.DEFAULT),
          new CacheManager(
              SystemClock.INSTANCE, LeaseSettings.DEFAULT, new MemoryLimits(1 << 20, 1 << 20)),
          SystemClock.INSTANCE,
          new Random(0));

  private ServiceRouter createRouter(String callerId, int instanceCount, int subsetSize) {
    var router = new ServiceRouter(callerId);
    router.setPeers(
        IntStream.range(0, instanceCount)
            .mapToObj(index -> new Peer(caller, Address.ofLoopback(index + 1), "leaf-" + index))
            .toList(),
        subsetSize);
    return router;
  }

  private static List<String> getOwners(ServiceRouter router) {
    return LongStream.range(0, KEY_COUNT)
        .mapToObj(key -> router.createRoute(key, false).selectPeer().getId())
        .toList();
  }

  @Test
  void callersAgreeOnOwnersWhenTheSubsetCoversTheService() {
    assertThat(getOwners(createRouter("a", 8, 8))).isEqualTo(getOwners(createRouter("b", 8, 8)));
  }

  @Test
  void newInstanceTakesOnlyItsShareOfKeys() {
    List<String> before = getOwners(createRouter("a", 3, 8));
    List<String> after = getOwners(createRouter("a", 4, 8));

    assertThat(
            IntStream.range(0, KEY_COUNT)
                .filter(key -> !before.get(key).equals(after.get(key)))
                .mapToObj(after::get))
        .containsOnly("leaf-3")
        .hasSizeBetween(KEY_COUNT / 5, KEY_COUNT / 3);
  }

  @Test
  void subsetsAreBoundedAndCoverTheService() {
    Set<String> reachedIds = new HashSet<>();
    for (int index = 0; index < 100; index++) {
      ServiceRouter router = createRouter("front-" + index, 50, 8);
      assertThat(Set.copyOf(getOwners(router))).hasSizeLessThanOrEqualTo(3 * 8);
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

    assertThat(receivedKeys).hasSizeBetween(KEY_COUNT / 9, KEY_COUNT / 7);
  }

  @Test
  void keysOfOneInstanceReachOnlyOverlappingRangesOfAnotherService() {
    List<String> owners = getOwners(createRouter("front", 50, 50));
    ServiceRouter downstream = createRouter("middle", 200, 8);

    assertThat(
            IntStream.range(0, KEY_COUNT)
                .filter(key -> owners.get(key).equals("leaf-10"))
                .mapToObj(key -> downstream.createRoute(key, false).selectPeer().getId()))
        .containsOnly("leaf-40", "leaf-41", "leaf-42", "leaf-43");
  }

  @Test
  void neighborsShareTheRangeOfAnUnusableInstance() {
    var assignment = new RangeAssignment(10, 10, 0);

    assertThat(
            IntStream.range(0, KEY_COUNT)
                .filter(key -> assignment.findInstance(key, _ -> true) == 0)
                .map(key -> assignment.findInstance(key, index -> index != 0)))
        .containsOnly(9, 1);
    assertThat(assignment.findInstance(1, _ -> false)).isEqualTo(KeyAssignment.NO_INSTANCE);
  }

  @Test
  void retriesOfStalledReadsAreLimitedToOneBurstAndASmallShare() {
    ServiceRouter router = createRouter("a", 8, 8);

    assertThat(
            LongStream.range(0, 100_000)
                .mapToObj(key -> router.createRoute(key, false))
                .filter(route -> route.shouldRetryStalled(route.selectPeer()))
                .count())
        .isBetween(5_000L, 6_000L);
  }

  @Test
  void shedCallSpillsOnceButDeeperOverloadIsNotRetried() {
    Route route = createRouter("a", 8, 8).createRoute(1, true);
    Peer owner = route.selectPeer();
    byte[] deeperFailure = "stock.get: the instance is overloaded".getBytes(UTF_8);
    assertThat(route.handleFailedResponse(owner, Status.OVERLOADED, deeperFailure))
        .isEqualTo(Route.NO_RETRY);

    assertThat(route.handleFailedResponse(owner, Status.OVERLOADED, Failures.SHED.body())).isZero();
    Peer runnerUp = route.selectPeer();

    assertThat(runnerUp).isNotEqualTo(owner);
    assertThat(route.handleFailedResponse(runnerUp, Status.OVERLOADED, Failures.SHED.body()))
        .isEqualTo(Route.NO_RETRY);
  }
}
