package dev.pulsecache.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Puts of an old version that has not read the row, and that erase a new version's field. */
class PutKnownIssuesTest {
  record Price(int cents, int discount) {}

  record PriceMap(@JsonValue Map<String, Object> fields) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    PriceMap {}
  }

  /** Reads the first of the comma-separated fields. */
  static final class NameCodec implements Codec<String> {
    @Override
    public byte[] encode(String name) {
      return name.getBytes(UTF_8);
    }

    @Override
    public String decode(byte[] bytes) {
      return new String(bytes, UTF_8).split(",", -1)[0];
    }
  }

  @AutoClose private final TestKit kit = TestKit.start(_ -> {});

  @Test
  @ExpectedToFail(
      value = "The store cannot see that a put in a format other than JSON removes a field",
      withExceptions = AssertionError.class)
  void refusesPutOfBinaryCodecThatLacksField() {
    kit.put(Table.of("products", Codec.bytes()).getKey(1), "cake,nuts".getBytes(UTF_8));

    assertThatThrownBy(() -> kit.put(Table.of("products", new NameCodec()).getKey(1), "pie"))
        .isInstanceOf(ServiceException.class);
  }

  @Test
  @ExpectedToFail(
      value = "A record whose fields are in alphabetical order has the bytes of a map",
      withExceptions = AssertionError.class)
  void refusesPutOfMapThatLacksFieldOfRecord() {
    kit.put(Table.of("prices", Price.class).getKey(1), new Price(100, 30));
    var oldPrice = new PriceMap(Map.of("cents", 200));

    assertThatThrownBy(() -> kit.put(Table.of("prices", PriceMap.class).getKey(1), oldPrice))
        .isInstanceOf(ServiceException.class);
  }
}
