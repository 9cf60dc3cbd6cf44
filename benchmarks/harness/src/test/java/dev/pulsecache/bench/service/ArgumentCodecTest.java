package dev.pulsecache.bench.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArgumentCodecTest {
  private final ArgumentCodec codec = new ArgumentCodec(List.of("items"));

  @Test
  void decodesNestedArraysAndExtremeIntegers() {
    assertThat(
            codec.decodeParameters(Map.of("items", List.of(" [ -9223372036854775808, [], [7] ] "))))
        .hasToString("[[-9223372036854775808,[],[7]]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1.5", "abc", "[1,]", "[1", "9223372036854775808"})
  void namesAMalformedParameter(String text) {
    assertThatThrownBy(() -> codec.decodeParameters(Map.of("items", List.of(text))))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith("parameter items=" + text + ": expected");
  }

  @Test
  void rejectsMissingAndUnknownParameters() {
    assertThatThrownBy(() -> codec.decodeParameters(Map.of())).hasMessageContaining("items");
    assertThatThrownBy(
            () -> codec.decodeParameters(Map.of("items", List.of("1"), "extra", List.of("2"))))
        .hasMessageContaining("extra");
  }
}
