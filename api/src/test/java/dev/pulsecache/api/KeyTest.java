package dev.pulsecache.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyTest {
  private static final Table<String> ORDERS =
      Table.of("orders", String.class).withPartitionParts(1);
  private static final Table<String> STOCK = Table.of("stock", String.class).withPartitionParts(1);

  @Test
  void encodingPreservesPartsAndOrder() {
    List<Object> ascending =
        List.of(
            "",
            "\0",
            "a",
            "a\0",
            "ab",
            "é",
            Long.MIN_VALUE,
            -257L,
            -256L,
            -2L,
            -1L,
            0L,
            255L,
            256L,
            Long.MAX_VALUE);

    List<byte[]> encoded =
        ascending.stream().map(part -> ORDERS.getKey(part, "last").toBytes()).toList();

    assertThat(encoded).isSortedAccordingTo(Arrays::compareUnsigned);
    assertThat(encoded)
        .map(bytes -> Key.decode(ORDERS, bytes).getParts().getFirst())
        .isEqualTo(ascending);
  }

  @Test
  void partBoundariesAreUnambiguous() {
    assertThat(ORDERS.getKey("ab", "c")).isNotEqualTo(ORDERS.getKey("a", "bc"));
    assertThat(ORDERS.getKey(1)).isEqualTo(ORDERS.getKey(1L)).isNotEqualTo(ORDERS.getKey("1"));
    assertThat(ORDERS.getKey("a", 1).toBytes()).startsWith(ORDERS.getKey("a").toBytes());
  }

  @Test
  void rejectsUnsupportedParts() {
    for (Object part : Arrays.asList(1.5, List.of(1), "\ud800", null)) {
      assertThatThrownBy(() -> ORDERS.getKey(part)).isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void batchAcceptsOnlyOnePartition() {
    Batch batch = new Batch().put(ORDERS.getKey(7, "order"), "").delete(STOCK.getKey(7, 42));

    assertThatThrownBy(() -> batch.delete(STOCK.getKey(8, 42)))
        .hasMessageContaining("stock[8, 42]");
  }
}
