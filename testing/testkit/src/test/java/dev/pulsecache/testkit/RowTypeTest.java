package dev.pulsecache.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The test kit's store refuses the writes that a cluster's would. */
class RowTypeTest {
  record Price(int cents, int discount) {}

  record PriceMap(@JsonValue Map<String, Object> fields) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    PriceMap {}
  }

  @AutoClose private final TestKit kit = TestKit.start(_ -> {});

  @Test
  void refusesPutOfMapThatLacksFieldOfRecord() {
    kit.put(Table.of("prices", Price.class).getKey(1), new Price(100, 30));
    var oldPrice = new PriceMap(Map.of("cents", 200));

    assertThatThrownBy(() -> kit.put(Table.of("prices", PriceMap.class).getKey(1), oldPrice))
        .isInstanceOf(ServiceException.class)
        .hasMessageContainingAll("table prices", "withVersion(2)");
  }
}
