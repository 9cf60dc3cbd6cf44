package dev.pulsecache.runtime.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.pulsecache.config.Zones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ZoneRoutingTest {
  private static final int KEY_COUNT = 10_000;
  private static final Zones ZONES = Zones.ofCount(3);
  private static final CallerLocation ZONE_0 = new CallerLocation("zone-0", 1.0 / 3);
  private static final CallerLocation ZONE_1 = new CallerLocation("zone-1", 1.0 / 3);

  private static List<String> listNames(int count) {
    return IntStream.range(0, count).mapToObj(index -> "leaf-" + index).toList();
  }

  private static List<String> listZonesInTurn(int count) {
    return IntStream.range(0, count).mapToObj(ZONES::selectZone).toList();
  }

  private static List<Integer> listOwners(
      List<String> zones, CallerLocation caller, IntPredicate isUsable) {
    var selector = new InstanceSelector(0);
    selector.setRings(new ZoneRings(listNames(zones.size()), zones, caller), 256);
    return LongStream.range(0, KEY_COUNT)
        .mapToObj(key -> selector.findInstance(key, isUsable))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 8, 100})
  void callsStayInTheZoneAndSplitItsRingLikeOrdinalsWithoutGaps(int instanceCount) {
    var expectedRing = new KeyRing(listNames((instanceCount + 1) / 3));

    assertThat(listOwners(listZonesInTurn(instanceCount), ZONE_1, _ -> true))
        .isEqualTo(
            LongStream.range(0, KEY_COUNT)
                .mapToObj(key -> 3 * expectedRing.findOwner(key) + 1)
                .toList());
  }

  @Test
  void keysOfAnUnusableInstanceStayInTheZone() {
    assertThat(listOwners(listZonesInTurn(9), ZONE_1, index -> index != 4)).containsOnly(1, 7);
  }

  @Test
  void zoneWithoutAUsableInstanceUsesTheOwnersOfTheOtherZones() {
    List<Integer> localOwners = listOwners(listZonesInTurn(12), ZONE_1, _ -> true);
    List<Integer> owners = listOwners(listZonesInTurn(12), ZONE_1, index -> index % 3 != 1);

    assertThat(owners.stream().map(index -> index / 3).toList())
        .isEqualTo(localOwners.stream().map(index -> index / 3).toList());
    assertThat(owners.stream().filter(index -> index % 3 == 0).count())
        .isCloseTo(KEY_COUNT / 2L, within(KEY_COUNT / 20L));
  }

  @Test
  void noUsableInstanceGivesNone() {
    assertThat(listOwners(listZonesInTurn(6), ZONE_1, _ -> false))
        .containsOnly(KeyRing.NO_INSTANCE);
    assertThat(listOwners(List.of(), ZONE_1, _ -> true)).containsOnly(KeyRing.NO_INSTANCE);
  }

  @Test
  void removalOfAnotherZoneMovesNoKey() {
    var remaining =
        new ZoneRings(
            List.of("leaf-0", "leaf-2", "leaf-3", "leaf-5"),
            List.of("zone-0", "zone-2", "zone-0", "zone-2"),
            new CallerLocation("zone-0", 1.0 / 2));

    assertThat(LongStream.range(0, KEY_COUNT).mapToObj(key -> remaining.findOwner(key) / 2 * 3))
        .isEqualTo(listOwners(listZonesInTurn(6), ZONE_0, _ -> true));
  }

  @ParameterizedTest
  @CsvSource({
    "0, 4, 4, 3, 0.0",
    "1, 7, 7, 3, 0.3",
    "2, 4, 3, 3, 1.0",
    "3, 3, 3, 1, 0.5",
  })
  void zoneKeepsOnlyTheKeysForWhichItHasInstances(
      int localCount, int secondCount, int thirdCount, int callerZoneCount, double expectedShare) {
    List<String> zones = new ArrayList<>(Collections.nCopies(localCount, "zone-0"));
    zones.addAll(Collections.nCopies(secondCount, "zone-1"));
    zones.addAll(Collections.nCopies(thirdCount, "zone-2"));

    List<Integer> owners =
        listOwners(zones, new CallerLocation("zone-0", 1.0 / callerZoneCount), _ -> true);

    assertThat((double) owners.stream().filter(index -> index < localCount).count() / KEY_COUNT)
        .isCloseTo(expectedShare, within(0.02));
  }

  /** Half of the calls come from zone a, which has a quarter of the callee's instances. */
  @ParameterizedTest
  @CsvSource({"a a b c", "a b c"})
  void zoneWithAnExtraGatewayKeepsOnlyTheKeysForWhichItHasInstances(String ownZones) {
    var location =
        CallerLocation.estimateCallShare(
            "a", Arrays.asList(ownZones.split(" ")), Arrays.asList("a", "a", "b", "c"));

    List<Integer> owners = listOwners(Arrays.asList("a", "b", "b", "c"), location, _ -> true);

    assertThat((double) Collections.frequency(owners, 0) / KEY_COUNT).isCloseTo(0.75, within(0.02));
  }

  /** The gateways are in the zones a, a, b and c, but this caller cannot list them. */
  @Test
  @ExpectedToFail(
      value = "An inner caller knows the zones of listed gateways only",
      withExceptions = AssertionError.class)
  void zoneWithAnExtraDiscoveredGatewayKeepsOnlyTheKeysForWhichItHasInstances() {
    var location = CallerLocation.estimateCallShare("a", Arrays.asList("a", "b", "c"), List.of());

    List<Integer> owners = listOwners(Arrays.asList("a", "b", "b", "c"), location, _ -> true);

    assertThat((double) Collections.frequency(owners, 0) / KEY_COUNT).isCloseTo(0.75, within(0.02));
  }

  @Test
  void callerOrInstanceWithoutAZoneUsesOneRing() {
    List<Integer> expectedOwners =
        LongStream.range(0, KEY_COUNT).mapToObj(new KeyRing(listNames(3))::findOwner).toList();

    assertThat(listOwners(listZonesInTurn(3), CallerLocation.NO_ZONE, _ -> true))
        .isEqualTo(expectedOwners);
    assertThat(listOwners(Arrays.asList("zone-0", null, "zone-2"), ZONE_0, _ -> true))
        .isEqualTo(expectedOwners);
  }
}
