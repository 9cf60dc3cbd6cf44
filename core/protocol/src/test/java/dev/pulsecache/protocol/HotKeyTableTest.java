package dev.pulsecache.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;

class HotKeyTableTest {
  private static final long SECOND_NS = 1_000_000_000;

  private final HotKeyTable table = new HotKeyTable();

  @Test
  void findsHotKeysAmongManyColdOnes() {
    for (int index = 0; index < 600_000; index++) {
      long nowNs = index * SECOND_NS / 10_000;
      table.recordBarrier(("cold" + index).getBytes(UTF_8), 1, nowNs);
      if (index % 100 == 0) {
        table.recordBarrier("first".getBytes(UTF_8), 7, nowNs);
      }
      if (index % 200 == 0) {
        table.recordBarrier("second".getBytes(UTF_8), 0, nowNs);
      }
    }

    List<HotKey> hotKeys = table.listHotKeys(2, 60 * SECOND_NS);

    assertThat(hotKeys)
        .map(hotKey -> new String(hotKey.key(), UTF_8))
        .containsExactly("first", "second");
    assertThat(hotKeys.getFirst().barrierRate()).isCloseTo(100, within(1.0));
    assertThat(hotKeys.getFirst().fanOut()).isCloseTo(7, within(0.001));
  }

  @Test
  void omitsKeyThatIsNoLongerWritten() {
    table.recordBarrier(new byte[] {1}, 1, 0);

    assertThat(table.listHotKeys(5, SECOND_NS)).hasSize(1);
    assertThat(table.listHotKeys(5, 60 * SECOND_NS)).isEmpty();
  }
}
