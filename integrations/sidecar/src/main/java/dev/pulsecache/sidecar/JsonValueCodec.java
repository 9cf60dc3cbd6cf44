package dev.pulsecache.sidecar;

import dev.pulsecache.api.Codec;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Gives equal JSON values equal bytes, whatever the order of their members and the notation of
 * their numbers, so that an expectation compares values.
 */
enum JsonValueCodec implements Codec<JsonNode> {
  INSTANCE;

  /** Integers with at most this many trailing zeros keep their usual notation. */
  private static final int MAX_PLAIN_EXPONENT = 20;

  @Override
  public byte[] encode(JsonNode value) {
    return StoreOperations.MAPPER.writeValueAsBytes(normalizeValue(value));
  }

  @Override
  public JsonNode decode(byte[] bytes) {
    try {
      return StoreOperations.MAPPER.readTree(bytes);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("the row is not JSON", e);
    }
  }

  static boolean areEqual(JsonNode left, JsonNode right) {
    return Arrays.equals(INSTANCE.encode(left), INSTANCE.encode(right));
  }

  private static Object normalizeValue(JsonNode value) {
    if (value.isNumber()) {
      BigDecimal number = value.decimalValue().stripTrailingZeros();
      return number.scale() < 0 && number.scale() >= -MAX_PLAIN_EXPONENT
          ? number.setScale(0)
          : number;
    }
    if (value.isObject()) {
      Map<String, Object> members = new TreeMap<>();
      value.forEachEntry((name, member) -> members.put(name, normalizeValue(member)));
      return members;
    }
    return value.isArray()
        ? value.valueStream().map(JsonValueCodec::normalizeValue).toList()
        : value;
  }
}
