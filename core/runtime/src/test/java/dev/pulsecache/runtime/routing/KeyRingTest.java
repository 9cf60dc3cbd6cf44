package dev.pulsecache.runtime.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyRingTest {
  private static final int KEY_COUNT = 50_000;

  private static List<String> createNames(String format, int count) {
    return IntStream.range(0, count).mapToObj(format::formatted).toList();
  }

  private static List<String> listOwners(List<String> names, String unusableName) {
    var ring = new KeyRing(names);
    return LongStream.range(0, KEY_COUNT)
        .mapToObj(
            key ->
                names.get(ring.findInstance(key, index -> !names.get(index).equals(unusableName))))
        .toList();
  }

  private static List<String> listOwners(List<String> names) {
    return listOwners(names, "");
  }

  @ParameterizedTest
  @CsvSource({
    "leaf-%d, 2",
    "leaf-%d, 9",
    "leaf-%d, 200",
    "10.0.0.%d:7000, 2",
    "10.0.0.%d:7000, 9",
    "10.0.0.%d:7000, 200"
  })
  void addingOrRemovingAnInstanceMovesOnlyItsKeys(String format, int count) {
    List<String> names = createNames(format, count);
    List<String> owners = listOwners(names);

    for (String name : List.of(names.getFirst(), names.get(count / 2), names.getLast())) {
      List<String> ownersWithout =
          listOwners(names.stream().filter(other -> !other.equals(name)).toList());
      assertThat(
              IntStream.range(0, KEY_COUNT)
                  .filter(key -> !owners.get(key).equals(ownersWithout.get(key)))
                  .mapToObj(owners::get))
          .containsOnly(name)
          .hasSizeBetween(KEY_COUNT / count / 2, 2 * KEY_COUNT / count);
      // A failover or a slow start uses the instance that would own the key otherwise.
      List<String> substitutes = listOwners(names, name);
      assertThat(
              IntStream.range(0, KEY_COUNT)
                  .filter(key -> !substitutes.get(key).equals(ownersWithout.get(key)))
                  .count())
          .isLessThan(KEY_COUNT / count / 10);
    }
  }

  @ParameterizedTest
  @CsvSource({"leaf-%d, 1.35", "10.0.0.%d:7000, 1.8"})
  void sharesAreEvenAndIndependentOfTheOrder(String format, double maxRatio) {
    for (int count : new int[] {1, 2, 3, 4, 6, 16, 81, 202}) {
      List<String> names = createNames(format, count);
      List<String> owners = listOwners(names);
      Map<String, Long> keyCounts =
          owners.stream().collect(Collectors.groupingBy(name -> name, Collectors.counting()));

      assertThat(keyCounts).hasSize(count);
      assertThat(Collections.max(keyCounts.values()))
          .isLessThan((long) (maxRatio * KEY_COUNT / count));
      assertThat(listOwners(names.reversed())).isEqualTo(owners);
    }
  }

  @ParameterizedTest
  @CsvSource({"%s-%%d, 1", "10.0.%s.%%d:7000, 16"})
  void rangesOfTwoServicesOverlapInFewPairs(String format, int maxPairsPerInstance) {
    List<String> callers = listOwners(createNames(format.formatted("1"), 131));
    List<String> callees = listOwners(createNames(format.formatted("2"), 202));

    assertThat(
            IntStream.range(0, KEY_COUNT)
                .mapToObj(key -> callers.get(key) + callees.get(key))
                .distinct()
                .count())
        .isLessThanOrEqualTo(maxPairsPerInstance * (131L + 202));
  }

  @Test
  void sharesOfASmallServiceAreAlmostEqual() {
    for (int count = 2; count <= 16; count++) {
      Map<String, Long> keyCounts =
          listOwners(createNames("leaf-%d", count)).stream()
              .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
      assertThat(Collections.max(keyCounts.values())).isLessThan((long) (1.1 * KEY_COUNT / count));
    }
  }

  @Test
  void severalInstancesShareTheKeysOfAnUnusableOne() {
    List<String> names = createNames("leaf-%d", 10);
    List<String> owners = listOwners(names);
    List<String> substitutes = listOwners(names, "leaf-4");

    assertThat(
            IntStream.range(0, KEY_COUNT)
                .filter(key -> owners.get(key).equals("leaf-4"))
                .mapToObj(substitutes::get)
                .distinct())
        .hasSizeBetween(2, 4)
        .doesNotContain("leaf-4");
    assertThat(new KeyRing(names).findInstance(1, _ -> false)).isEqualTo(KeyRing.NO_INSTANCE);
    assertThat(new KeyRing(List.of()).findInstance(1, _ -> true)).isEqualTo(KeyRing.NO_INSTANCE);
  }
}
