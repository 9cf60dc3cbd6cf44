package dev.pulsecache.store.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.internal.RowStamp;
import dev.pulsecache.api.internal.RowWriter;
import dev.pulsecache.store.client.CallExtent;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.SessionId;
import dev.pulsecache.store.client.WriteId;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.client.WriteRequest;
import dev.pulsecache.store.state.RowKey;
import dev.pulsecache.store.term.PendingWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WriteQueuesTest {
  private final WriteQueues queues = new WriteQueues();
  private long writeCount;

  @Test
  void runsEveryWriteInArrivalOrderUnderExclusiveLocks() {
    var random = new Random(1);
    List<WriteQueues.LockSet> batches = new ArrayList<>();
    Map<RowKey, WriteQueues.LockSet> owners = new HashMap<>();
    Map<RowKey, Long> lastSequences = new HashMap<>();
    int startedCount = 0;
    while (writeCount < 20_000 || !batches.isEmpty()) {
      if (writeCount < 20_000 && random.nextInt(3) > 0) {
        assertThat(
                queues.offerWrite(createWrite(random.ints(1 + random.nextInt(3), 0, 20).toArray())))
            .isTrue();
      } else if (!batches.isEmpty()) {
        WriteQueues.LockSet finished = batches.remove(random.nextInt(batches.size()));
        finished.unlockKeys();
        owners.values().removeIf(finished::equals);
      }
      for (var batch = queues.openBatch(); batch != null; batch = queues.openBatch()) {
        batches.add(batch);
        for (var write = batch.pollWrite(); write != null; write = batch.pollWrite()) {
          startedCount++;
          long sequence = write.request.id().sequence();
          for (RowKey key : write.keys) {
            assertThat(owners.put(key, batch)).isIn(null, batch);
            assertThat(lastSequences.getOrDefault(key, -1L)).isLessThan(sequence);
            lastSequences.put(key, sequence);
          }
        }
      }
    }
    assertThat(startedCount).isEqualTo(writeCount);
    assertThat(queues.getTotalBytes()).isZero();
  }

  @Test
  void fullKeyLeavesCapacityForOtherKeys() {
    for (int key = 0; key < 10; key++) {
      long initialCount = writeCount;
      while (queues.offerWrite(createWrite(key))) {
        assertThat(queues.getTotalBytes()).isLessThanOrEqualTo(WriteQueues.MAX_TOTAL_BYTES);
      }
      assertThat(writeCount - initialCount > 10_000).as("key %d has room", key).isEqualTo(key < 4);
    }
  }

  @Test
  void countsEachSchemaOfAWriteOnce() {
    var put =
        new WriteOperation.Put(
            new KeyValue(new byte[1], new byte[2]),
            new RowWriter(RowStamp.FIRST_PLAIN, "a".repeat(30_000), "b".repeat(20_000)));

    assertThat(queues.offerWrite(createWrite(List.of(put, put)))).isTrue();

    assertThat(queues.getTotalBytes()).isBetween(50_000L, 52_000L);
  }

  private PendingWrite createWrite(int... keys) {
    List<WriteOperation> operations =
        IntStream.of(keys)
            .<WriteOperation>mapToObj(
                key -> new WriteOperation.Put(new KeyValue(new byte[] {(byte) key}, null)))
            .toList();
    return createWrite(operations);
  }

  private PendingWrite createWrite(List<WriteOperation> operations) {
    var id = new WriteId(new SessionId(new UUID(0, 0), 0), writeCount++, 0);
    return new PendingWrite(
        new WriteRequest(id, operations), new CallExtent.Unchecked(), 0, 0, null, _ -> {});
  }
}
