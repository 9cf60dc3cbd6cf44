package dev.pulsecache.api.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Table;
import java.time.DayOfWeek;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer that decodes a row of another type without an error, but as another value. */
class SimilarRowTypesTest {
  record Length(float value) {}

  record Mass(double value) {}

  record Box(Length content) {}

  record Bag(Mass content) {}

  /** Contains the same classes as {@link Shipment}, and has the same names of fields. */
  record OldShipment(Map<String, String> labels, Box box, Bag bag, List<Box> extras) {}

  record Shipment(Map<String, String> labels, Box box, Bag bag, List<Bag> extras) {}

  @SuppressWarnings("unchecked")
  private static <V> Batch.Put createPut(V value) {
    Table<V> table = Table.of("rows", (Class<V>) value.getClass());
    return (Batch.Put) new Batch().put(table.getKey(1), value).getOperations().getFirst();
  }

  private static byte[] replaceRow(Object storedValue, Object newValue) {
    Batch.Put stored = createPut(storedValue);
    Batch.Put put = createPut(newValue);
    return put.writer().replaceValue("rows", stored.writer().stamp(), stored.value(), put.value());
  }

  private static void assertRefused(Object storedValue, Object newValue) {
    assertThatThrownBy(() -> replaceRow(storedValue, newValue))
        .isInstanceOf(TypeConflictException.class)
        .hasMessageContaining("withVersion(2)");
  }

  @Test
  void refusesFieldOfAnotherClassWithTheSameFieldNames() {
    assertRefused(
        new Shipment(Map.of(), null, null, List.of(new Bag(new Mass(Math.PI)))),
        new OldShipment(Map.of(), null, null, List.of(new Box(new Length((float) Math.PI)))));
  }

  /** Jackson reads these as null, as an ordinal, and as a trimmed name. */
  @ParameterizedTest
  @ValueSource(strings = {"", " ", "1", "MONDAY "})
  void enumCannotReplaceStringThatIsNoName(String text) {
    assertRefused(text, DayOfWeek.MONDAY);
  }

  @Test
  void enumReplacesConstantThatItLacks() {
    assertThat(replaceRow("HOLIDAY", DayOfWeek.MONDAY)).asString().isEqualTo("\"MONDAY\"");
  }
}
