package dev.pulsecache.protocol.manager;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CallIndexTest {
  /** The smallest budget puts every record in one chain. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2000, 1 << 20})
  void agreesWithHashMap(long budgetBytes) {
    ResponseTable<?> table = new TestChain(TestChain.LARGE).origin.grantor.results;
    int slot = table.allocate();
    var index = new CallIndex(budgetBytes);
    Map<CallKey, CallRecord> expected = new HashMap<>();
    List<CallRecord> records = new ArrayList<>();
    var random = new Random(1);

    for (int step = 0; step < 5000; step++) {
      if (records.size() <= random.nextInt(100)) {
        var record = new CallRecord(table, slot, createKey(random));
        records.add(record);
        assertThat(index.put(record)).isSameAs(expected.put(record.getKey(), record));
      } else {
        CallRecord record = records.remove(random.nextInt(records.size()));
        index.remove(record);
        expected.remove(record.getKey(), record);
      }
      CallKey key = createKey(random);
      assertThat(index.find(key)).isSameAs(expected.get(key));
    }
  }

  /** The two endpoint names have the same hash code. */
  private static CallKey createKey(Random random) {
    return new CallKey(random.nextBoolean() ? "Aa" : "BB", new byte[] {(byte) random.nextInt(32)});
  }
}
