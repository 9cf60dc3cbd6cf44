package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.Row;
import dev.pulsecache.store.bulk.BulkWriter;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.state.ShardLayout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Copies of deleted rows on a shard that does not own them, as an earlier release's moves left. */
final class StaleCopyTest extends StoreScenario {
  private static final List<Key<Long>> KEYS = createKeys(COUNTERS, 40);

  @BeforeEach
  void createStaleCopies() throws Exception {
    startCluster(1);
    putRows(KEYS, 7);
    growStore(2);
    var shards = cluster.listShardClients(WRITER);
    var map = ShardLayout.fetchLayout(shards.getFirst()).getMap();
    for (Key<Long> key : KEYS) {
      cluster.evaluate(WRITER, context -> context.getStore().deleteAsync(key).join());
      var writer = new BulkWriter(shards.get(1 - map.findShardIndex(key.toBytes(), 1)), null);
      writer.writeRow(new KeyValue(key.toBytes(), COUNTERS.getCodec().encode(7L)));
      writer.flushRows();
    }
  }

  @Test
  void scansAndRestoresOmitThem() throws Exception {
    List<Row<Long>> rows =
        cluster.evaluate(READER, context -> context.getStore().scan(COUNTERS.getKey()));
    assertThat(rows).isEmpty();

    restoreBackup(WRITER, writeBackup("backup"), Map.of());

    assertThat(getRows(READER, KEYS)).containsOnly(Optional.empty());
  }

  @Test
  void moveToTheirShardDoesNotReviveThem() throws Exception {
    cluster.reshardStore(WRITER, 1, Map.of());

    assertThat(getRows(READER, KEYS)).containsOnly(Optional.empty());
  }
}
