package dev.pulsecache.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySpaceTest {
  @Test
  void enumeratesEachStoredKeyOnce() {
    KeySpace keys = parseStoredKeys("{price: [SHOPS, 3]}");

    assertThat(LongStream.range(0, keys.getKeyCount()).mapToObj(keys::getKey))
        .hasSize(6)
        .doesNotHaveDuplicates()
        .allMatch(keys::containsKey);
    assertThat(keys.containsKey(ListValue.of(Value.of(2), Value.of(0)))).isFalse();
    assertThat(keys.containsKey(ListValue.of(Value.of(0), Value.of(-1)))).isFalse();
  }

  @Test
  void storesNoRowByDefault() {
    KeySpace keys = parseStoredKeys("{}");

    assertThat(keys.getKeyCount()).isZero();
    assertThat(keys.containsKey(ListValue.of(Value.of(0), Value.of(0)))).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{price: [2]}|expected 2 size(s)",
        "{price: [2, 0]}|stored_rows.price",
        "{price: [9999999999, 9999999999]}|expected at most",
        "{prize: [2, 3]}|prize"
      })
  void refusesInvalidStoredRows(String storedRows, String expectedMessage) {
    assertThatThrownBy(() -> parseStoredKeys(storedRows)).hasMessageContaining(expectedMessage);
  }

  private static KeySpace parseStoredKeys(String storedRows) {
    String text =
        """
        name: rows
        duration_s: 1
        params: {SHOPS: 4}
        scaled_params: [SHOPS]
        services: {gateway: {instances: 1, entry: true}}
        tables: {price: {service: gateway, key: [shop, item]}}
        endpoints: {gateway.get_zero: {kind: read}}
        stored_rows: %s
        """
            .formatted(storedRows);
    return WorkloadFile.parse(text, Overrides.ofScale(0.5))
        .workload()
        .tables()
        .getFirst()
        .storedKeys();
  }
}
