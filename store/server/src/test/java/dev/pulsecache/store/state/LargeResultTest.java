package dev.pulsecache.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.HeapBytes;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.SessionId;
import dev.pulsecache.store.client.WriteId;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.client.WriteRequest;
import dev.pulsecache.store.write.BatchEvaluator;
import dev.pulsecache.store.write.PendingRows;
import dev.pulsecache.store.write.WriteQueues;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The results of update functions occupy no more heap than they are counted for. */
final class LargeResultTest {
  private static final int RESULT_BYTES = (1 << 20) + 1;
  private static final SessionId SESSION = new SessionId(new UUID(0, 1), 0);

  @Test
  void pendingResultsCountTheirHeapBytes() {
    Table<Long> counters = Table.of("counters", Long.class);
    var function =
        new UpdateFunction<>(
            "export",
            counters,
            Codec.json(Long.class),
            Codec.bytes(),
            (_, count) -> new Update<>(count, new byte[RESULT_BYTES]));
    var evaluator =
        new BatchEvaluator(
            new ShardState(),
            ApplicationRegistry.load(registry -> registry.addUpdateFunction(function), Map.of()),
            ClusterVersion.LATEST,
            Long.MAX_VALUE,
            new PendingRows().new Reservation(),
            (_, _) -> {});
    List<WriteOperation> operations =
        List.of(
            new WriteOperation.Apply(
                new KeyValue(counters.getKey(1).toBytes(), "1".getBytes(UTF_8)), "export"));

    long acceptedCount =
        IntStream.range(0, 100)
            .mapToObj(index -> new WriteRequest(new WriteId(SESSION, index, 0), operations))
            .filter(request -> evaluator.evaluateWrite(request).status() == Status.OK)
            .count();

    assertThat(acceptedCount)
        .isEqualTo(WriteQueues.MAX_TOTAL_BYTES / HeapBytes.getArrayBytes(RESULT_BYTES));
  }

  @Test
  void sessionTableKeepsNoLargeArrayAndCountsItsLength() {
    var sessions = new SessionTable();
    var id = new WriteId(SESSION, 0, 0);
    byte[] body = new byte[RESULT_BYTES];
    body[RESULT_BYTES - 1] = 7;

    sessions.recordReply(id, new WriteReply(Status.OK, body));

    assertThat(sessions.findReply(id).body()).isEqualTo(body).isNotSameAs(body);
    assertThat(sessions.getUsedBytes()).isEqualTo(256 + 96 + RESULT_BYTES);
  }
}
