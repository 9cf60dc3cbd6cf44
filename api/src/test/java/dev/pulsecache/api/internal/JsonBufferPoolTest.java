package dev.pulsecache.api.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Codec;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class JsonBufferPoolTest {
  private record Line(int id, String text) {}

  @Test
  void concurrentThreadsNeverShareBuffers() {
    Codec<Line> codec = new JsonCodec<>(Line.class);

    IntStream.range(0, 20_000)
        .parallel()
        .mapToObj(id -> new Line(id, Integer.toString(id).repeat(id % 500)))
        .forEach(line -> assertThat(codec.decode(codec.encode(line))).isEqualTo(line));
  }
}
