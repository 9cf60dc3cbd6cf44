package dev.pulsecache.checker.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.pulsecache.workload.expression.ListValue;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ValueReaderTest {
  @Test
  void readsExtremeValuesAndRejectsEveryTruncation() {
    var value =
        ListValue.of(
            ListValue.EMPTY,
            ListValue.ofLongs(0, -1, 1L << 62, -(1L << 62), Long.MIN_VALUE, Long.MAX_VALUE));
    var output = new ValueWriter();
    output.writeValue(value);

    assertThat((Object) new ValueReader(output.toBytes()).readValue()).isEqualTo(value);
    for (int size = 0; size < output.getSize(); size++) {
      assertThatIllegalArgumentException()
          .isThrownBy(new ValueReader(Arrays.copyOf(output.toBytes(), size))::readValue);
    }
  }
}
