package dev.pulsecache.config.yaml;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.config.InvalidInputException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class YamlFilesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void readsByteOrderMarkAndCrlf(Charset charset) throws IOException {
    Path file = Files.writeString(directory.resolve("a"), "\uFEFFa: é\r\n\r\nb: 2\r\n", charset);

    assertThat(readPlainValue(file)).isEqualTo(Map.of("a", "é", "b", "2"));
  }

  @Test
  void replacesTopLevelFieldsAndNamesTheirFile() throws IOException {
    Path base = Files.writeString(directory.resolve("base"), "a: {x: 1}\nb: 2");
    Path overlay = Files.writeString(directory.resolve("overlay"), "\n\na: {y: 3}");

    assertThat(readPlainValue(base, overlay)).isEqualTo(Map.of("a", Map.of("y", "3"), "b", "2"));
    assertThatThrownBy(() -> YamlFiles.read(List.of(base, overlay), root -> root.get("b")))
        .hasMessage(overlay + ":3: a: unknown field; expected one of b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"90s", "90 Seconds", "1m30s", "1.5 min", "90000MS", "PT1M30S"})
  void acceptsDurationSpelling(String text) {
    assertThat(decodeValue(text, YamlNode::asDuration)).isEqualTo(Duration.ofSeconds(90));
  }

  @ParameterizedTest
  @ValueSource(strings = {"90", "-1s", "0s", "1,5s", "5 parsecs", "9999999999999h", "1s and"})
  void rejectsDuration(String text) {
    assertThatThrownBy(() -> decodeValue(text, YamlNode::asDuration))
        .hasMessageContainingAll("test:1: value: expected a duration", text);
  }

  @ParameterizedTest
  @CsvSource({"2MiB, 2097152", "2 mi, 2097152", "2m, 2097152", "2MB, 2000000", "0.5KiB, 512"})
  void acceptsSizeSpelling(String text, long expectedBytes) {
    assertThat(decodeValue(text, YamlNode::asByteSize)).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.5", "1e999999999", "1e-999999999", "ten", "[1]", "-1", "''"})
  void rejectsInteger(String text) {
    assertThatThrownBy(() -> decodeValue(text, node -> node.asInt(0, 100)))
        .hasMessageStartingWith("test:1: value: expected");
  }

  @Test
  void rejectsMalformedDocuments() {
    assertRejected("", "test:1: the file is empty");
    assertRejected("- a", "test:1: expected a mapping");
    assertRejected("a: 1\nb: [", "test:2: invalid YAML");
    assertRejected("a: 1\na: 2", "test:2: a: duplicate field; first set at line 1");
    assertRejected("a: 1\n---\nb: 2", "test:3: expected one YAML document");
    assertRejected("a: &self [*self]", "test:1: alias *self has no preceding anchor");
  }

  @Test
  void rejectsDeepNestingAndAliasExpansion() {
    var wide = new StringBuilder("a0: &a0 x\n");
    var deep = new StringBuilder(wide);
    for (int level = 1; level < 100; level++) {
      wide.append("a%d: &a%<d [*a%d, *a%<d]\n".formatted(level, level - 1));
      deep.append("a%d: &a%<d [*a%d]\n".formatted(level, level - 1));
    }

    assertRejected(wide.toString(), "exceeds the limit of 2000000 values");
    assertRejected(deep.toString(), "nesting exceeds the limit of 64 levels");
    assertRejected("a: " + "[".repeat(100_000), "nesting exceeds the limit of 64 levels");
  }

  @Test
  void rejectsUnreadableFiles() throws IOException {
    Path binary = Files.write(directory.resolve("binary"), new byte[] {'a', ':', ' ', -1, -1});
    Path large = Files.write(directory.resolve("large"), new byte[YamlParser.MAX_FILE_BYTES + 1]);

    assertThatThrownBy(() -> readPlainValue(binary)).hasMessageContaining("not UTF-8 text");
    assertThatThrownBy(() -> readPlainValue(large)).hasMessageContaining("limit of 32 MiB");
    assertThatThrownBy(() -> readPlainValue(directory)).hasMessageContaining("found a directory");
    assertThatThrownBy(() -> readPlainValue(directory.resolve("absent")))
        .hasMessageEndingWith("absent: no such file");
  }

  private static Object readPlainValue(Path... files) {
    return YamlFiles.read(List.of(files), YamlNode::toPlainValue);
  }

  private static <T> T decodeValue(String text, Function<YamlNode, T> decoder) {
    return YamlFiles.parse("test", "value: " + text, root -> decoder.apply(root.get("value")));
  }

  private static void assertRejected(String text, String expectedMessage) {
    assertThatThrownBy(() -> YamlFiles.parse("test", text, YamlNode::toPlainValue))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void namesNoBreakSpaceAsCauseOfSyntaxError() {
    assertThatThrownBy(() -> YamlFiles.parse("file", "a:\u00a0x\nb: y\n", YamlNode::asMap))
        .hasMessageContainingAll("file:2", "no-break space");
  }
}
