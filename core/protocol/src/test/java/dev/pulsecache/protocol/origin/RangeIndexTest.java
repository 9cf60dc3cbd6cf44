package dev.pulsecache.protocol.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RangeIndexTest {
  private final Random random = new Random(1);

  @Test
  void findsTheSameRangesAsALinearSearch() {
    var index = new RangeIndex();
    Map<CallKey, KeyRange> ranges = new LinkedHashMap<>();
    for (int step = 0; step < 5000; step++) {
      KeyRange range = KeyRange.of(generateKey(), generateKey());
      if (ranges.remove(range.toResultKey()) == null) {
        ranges.put(range.toResultKey(), range);
        index.addRange(range);
      } else {
        index.removeRange(range);
      }
      List<byte[]> keys = Stream.generate(this::generateKey).limit(1 + step % 4).toList();
      assertThat(
              index.findRanges(keys).stream()
                  .map(match -> match.range().toResultKey())
                  .sorted()
                  .toList())
          .isEqualTo(
              ranges.values().stream()
                  .filter(candidate -> keys.stream().anyMatch(candidate::contains))
                  .map(KeyRange::toResultKey)
                  .sorted()
                  .toList());
    }
  }

  @Test
  void prefixThatEndsInTheHighestByteCoversItsExtensions() {
    KeyRange range = KeyRange.ofPrefix(new byte[] {1, -1});

    assertThat(range.contains(new byte[] {1, -1})).isTrue();
    assertThat(range.contains(new byte[] {1, -1, -1, -1})).isTrue();
    assertThat(range.contains(new byte[] {1, -2, -1})).isFalse();
    assertThat(range.contains(new byte[] {2})).isFalse();
  }

  private byte[] generateKey() {
    var key = new byte[random.nextInt(4)];
    for (int index = 0; index < key.length; index++) {
      key[index] = (byte) (random.nextInt(3) - 1);
    }
    return key;
  }
}
