package dev.pulsecache.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AllocatedObjectsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 10, 63, 64, 65, 300})
  void containsExactlyTheAddedObjects(int addedCountPerLookup) {
    var random = new Random(1);
    var set = new AllocatedObjects();
    List<Object> added = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      for (int index = 0; index < addedCountPerLookup; index++) {
        added.add(new ArrayList<>()); // All are equal.
        set.addObject(added.getLast());
        set.addObject(added.getLast());
      }
      assertThat(set.containsObject(added.get(random.nextInt(added.size())))).isTrue();
      assertThat(set.containsObject(new ArrayList<>())).isFalse();
    }

    assertThat(added).allMatch(set::containsObject);
    assertThat(set.getCount()).isEqualTo(added.size());
  }

  @Test
  void keepsLiveObjectsWhenItRemovesCollectedOnes() {
    var set = new AllocatedObjects();
    List<Object> kept = new ArrayList<>();
    for (int index = 0; index < 100_000; index++) {
      Object object = new Object();
      set.addIfAbsent(object);
      set.addIfAbsent(kept.isEmpty() ? object : kept.getFirst());
      if (index % 10 == 0) {
        kept.add(object);
      }
      if (index % 30_000 == 0) {
        System.gc();
      }
    }

    assertThat(kept).allMatch(set::containsObject);
    assertThat(set.containsObject(new Object())).isFalse();
    assertThat(set.getCount()).isEqualTo(100_000);
  }
}
