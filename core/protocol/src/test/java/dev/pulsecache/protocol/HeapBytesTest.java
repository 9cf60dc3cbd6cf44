package dev.pulsecache.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HeapBytesTest {
  @ParameterizedTest
  @CsvSource({
    "250000, 262144",
    "350000, 524288",
    "524272, 524288",
    "524273, 1048576",
    "1048560, 1048576",
    "1048576, 2097152",
    "2147483647, 2148532224"
  })
  void countsTheUnusedRemainderOfRegions(int length, long expectedBytes) {
    assertThat(HeapBytes.getArrayBytes(length, /* regionBytes= */ 1 << 20))
        .isEqualTo(expectedBytes);
  }

  @Test
  void usesTheRegionsOfThisJvmOnlyForLargeArrays() {
    assertThat(HeapBytes.getArrayBytes(1000)).isEqualTo(1000);
    assertThat(HeapBytes.getArrayBytes(32 << 20)).isBetween(33L << 20, 64L << 20);
  }
}
