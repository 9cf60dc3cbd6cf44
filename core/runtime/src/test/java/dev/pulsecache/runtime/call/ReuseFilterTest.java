package dev.pulsecache.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReuseFilterTest {
  private final CallCounters counters = new CallCounters();
  private final ReuseFilter filter = new ReuseFilter(counters);
  private int nextKey = -1_000_000;

  private boolean admitKey(int key) {
    return filter.admitMiss(new CallKey("a.get", ByteBuffer.allocate(4).putInt(key).array()));
  }

  private long countAdmitted(int keyCount) {
    return IntStream.range(0, keyCount).filter(this::admitKey).count();
  }

  /** Misses new keys beside some hits. Of the saved ones, one in {@code reuseInterval} is hit. */
  private int countAdmittedNewKeys(int keyCount, int reuseInterval) {
    int admittedCount = 0;
    for (int index = 0; index < keyCount; index++) {
      if (index % 10 == 0) {
        counters.recordHit(null);
      }
      if (admitKey(nextKey++)) {
        if (++admittedCount % reuseInterval == 0) {
          filter.recordFirstHit();
        } else {
          filter.recordUnusedRemoval();
        }
      }
    }
    return admittedCount;
  }

  @Test
  void savesAlmostNothingWithoutReuse() {
    assertThat(countAdmitted(5_000_000)).isLessThan(50_000);
  }

  @Test
  void savesSecondPassOfLongSweep() {
    assertThat(countAdmitted(1_000_000)).isLessThan(10_000);
    assertThat(countAdmitted(1_000_000)).isGreaterThan(990_000);
  }

  @Test
  void savesEverythingWhileReuseRepaysIt() {
    assertThat(countAdmittedNewKeys(100_000, 2)).isEqualTo(100_000);
    assertThat(filter.pollRevocationRequest()).isFalse();
  }

  @Test
  void stopsSavingTheTailBesidePopularKeysButSavesARepeatedKey() {
    assertThat(countAdmittedNewKeys(100_000, 20)).isLessThan(100);
    assertThat(filter.pollRevocationRequest()).isTrue();
    assertThat(filter.pollRevocationRequest()).isFalse();

    assertThat(admitKey(1)).isFalse();
    countAdmittedNewKeys(300, 20);
    assertThat(admitKey(1)).isFalse();
    countAdmittedNewKeys(300, 20);
    assertThat(admitKey(1)).isTrue();
  }

  @Test
  void detectsUnusedResultsThatAreReportedInBatches() {
    int admittedCount = 0;
    for (int batch = 0; batch < 100; batch++) {
      for (int index = 0; index < 400; index++) {
        admittedCount += admitKey(nextKey++) ? 1 : 0;
      }
      for (int index = 0; index < 400; index++) {
        if (index % 20 == 0) {
          counters.recordHit(null);
          filter.recordFirstHit();
        } else {
          filter.recordUnusedRemoval();
        }
      }
    }

    assertThat(admittedCount).isLessThan(20 * 400);
  }

  @Test
  void oneMassInvalidationChangesNothing() {
    countAdmitted(1000);

    IntStream.range(0, 1000).forEach(_ -> filter.recordUnusedRemoval());

    assertThat(countAdmitted(1000)).isEqualTo(1000);
  }

  @Test
  void savesEverythingAgainWhenKeysRepeatAfterABackoff() {
    countAdmittedNewKeys(1000, 20);

    assertThat(countAdmitted(10_000) + countAdmitted(10_000) + countAdmitted(10_000)).isZero();
    countAdmitted(10_000);
    assertThat(countAdmitted(10_000)).isEqualTo(10_000);
  }

  @Test
  void selectiveStartEndsOnlyWhenKeysRepeat() {
    filter.startSelective();

    assertThat(countAdmittedNewKeys(20_000, 2)).isZero();
    countAdmitted(5000);
    countAdmitted(5000);
    assertThat(countAdmitted(5000)).isEqualTo(5000);
  }

  @Test
  void selectiveStartSavesAKeyAtItsThirdMiss() {
    filter.startSelective();

    assertThat(List.of(admitKey(1), admitKey(1), admitKey(1))).containsExactly(false, false, true);
  }

  @Test
  void asksForNoSaveWhileOutcomesAreNondeterministic() {
    for (int count = 0; count < 100; count++) {
      filter.observeOutcome(
          new Outcome.Unsaved(Status.OK, new byte[0], UnsavedReason.NONDETERMINISTIC));
    }
    assertThat(admitKey(1)).isFalse();

    filter.observeOutcome(new Outcome.Unsaved(Status.OVERLOADED, new byte[0], UnsavedReason.ERROR));
    assertThat(admitKey(1)).isFalse();

    filter.observeOutcome(new Outcome.Unsaved(Status.OK, new byte[0], UnsavedReason.NOT_REQUESTED));
    assertThat(admitKey(1)).isTrue();
  }
}
