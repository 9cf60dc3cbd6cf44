package dev.pulsecache.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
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

  @AutoClose private final TestKit kit = TestKit.start(_ -> {});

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
