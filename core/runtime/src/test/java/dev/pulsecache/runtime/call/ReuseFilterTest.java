package dev.pulsecache.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReuseFilterTest {
  private final ReuseFilter filter = new ReuseFilter(new CallCounters());

  private long countAdmitted(int keyCount) {
    return IntStream.range(0, keyCount)
        .mapToObj(index -> new CallKey("a.get", ByteBuffer.allocate(4).putInt(index).array()))
        .filter(filter::admitMiss)
        .count();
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
}
