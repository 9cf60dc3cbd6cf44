package dev.pulsecache.protocol.origin;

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
      table.recordWrite(("cold" + index).getBytes(UTF_8), nowNs);
      if (index % 100 == 0) {
        byte[] key = "first".getBytes(UTF_8);
        table.recordWrite(key, nowNs);
        table.recordBarrier(key, nowNs);
        table.recordInvalidatedResults(key, 7, nowNs);
      }
      if (index % 200 == 0) {
        table.recordWrite("second".getBytes(UTF_8), nowNs);
      }
    }

    List<HotKey> hotKeys = table.listHotKeys(2, 60 * SECOND_NS);

    assertThat(hotKeys)
        .map(hotKey -> new String(hotKey.key(), UTF_8))
        .containsExactly("first", "second");
    assertThat(hotKeys.getFirst().writeRate()).isCloseTo(100, within(1.0));
    assertThat(hotKeys.getFirst().fanOut()).isCloseTo(7, within(0.001));
  }

  @Test
  void omitsKeyThatIsNoLongerWritten() {
    table.recordWrite(new byte[] {1}, 0);

    assertThat(table.listHotKeys(5, SECOND_NS)).hasSize(1);
    assertThat(table.listHotKeys(5, 11 * SECOND_NS)).isEmpty();
  }
}
