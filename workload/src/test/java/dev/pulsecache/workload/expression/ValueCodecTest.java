package dev.pulsecache.workload.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ValueCodecTest {
  @Test
  void roundTripsIntegersOfEveryWidthInNestedLists() {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      long power = 1L << shift;
      Value value =
          ListValue.of(ListValue.ofLongs(power, power - 1, -power, -power - 1), ListValue.EMPTY);
      var buffer = ByteBuffer.wrap(ValueCodec.toBytes(value));
      assertThat(ValueCodec.read(buffer)).isEqualTo(value);
      assertThat(buffer.remaining()).isZero();
    }
  }
}
