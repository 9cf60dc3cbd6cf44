package dev.pulsecache.store.state;

import static dev.pulsecache.store.TestApplication.COUNTERS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import dev.pulsecache.protocol.origin.OriginRecord;
import dev.pulsecache.replication.StateMachine;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.store.TestApplication;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.SessionId;
import dev.pulsecache.store.client.WriteId;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.client.WriteRequest;
import dev.pulsecache.store.write.BatchEvaluator;
import dev.pulsecache.store.write.PendingRows;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class ShardStateTest {
  private static final long TERM = 3;
  private static final byte[] KEY = COUNTERS.getKey("key").toBytes();

  private final ApplicationRegistry registry =
      ApplicationRegistry.load(new TestApplication(), Map.of());
  private final Random random = new Random(1);
  private ShardState state = new ShardState();
  private long maxRowHeapBytes = Long.MAX_VALUE;

  @Test
  void fullShardRefusesOnlyGrowth() {
    maxRowHeapBytes = 0;
    for (int sum = 1; sum <= 9; sum++) {
      assertThat(commitIncrements(new WriteId(createSession(), 0, 0)).status())
          .isEqualTo(Status.OK);
    }
    assertThat(commitIncrements(new WriteId(createSession(), 0, 0)).status())
        .isEqualTo(Status.OVERLOADED);
    assertThat(state.rows.getValue(KEY)).asString().isEqualTo("9");
  }

  @Test
  void deduplicatesWithinABatchAndAcrossASnapshot() throws IOException {
    var id = new WriteId(createSession(), 0, 0);
    assertThat(commitIncrements(id, id).body()).asString().isEqualTo("1");
    commitIncrements(new WriteId(createSession(), 0, 0));
    restoreFromSnapshot();
    assertThat(commitIncrements(id).body()).asString().isEqualTo("1");
    assertThat(state.rows.getValue(KEY)).asString().isEqualTo("2");
  }

  @Test
  void refusesDuplicateWhoseReplyWasReleased() throws IOException {
    SessionId session = createSession();
    for (int sequence = 0; sequence < 1000; sequence++) {
      commitIncrements(new WriteId(session, sequence, sequence));
    }
    restoreFromSnapshot();
    assertThat(commitIncrements(new WriteId(session, 5, 5)).status())
        .isEqualTo(Status.SESSION_EXPIRED);
    assertThat(state.rows.getValue(KEY)).asString().isEqualTo("1000");
  }

  @Test
  void refusesDuplicateOfEvictedSession() throws IOException {
    var evictedId = new WriteId(createSession(), 0, 0);
    SessionId activeSession = createSession();
    commitIncrements(evictedId);
    long sequence = 0;
    for (; state.sessions.getGeneration() == 0; sequence++) {
      commitIncrements(
          new WriteId(createSession(), 0, 0), new WriteId(activeSession, sequence, sequence));
    }
    long usedBytes = state.sessions.getUsedBytes();
    restoreFromSnapshot();
    byte[] expectedValue = state.rows.getValue(KEY);

    assertThat(state.sessions.getUsedBytes())
        .isEqualTo(usedBytes)
        .isLessThanOrEqualTo(SessionTable.MAX_BYTES);
    assertThat(commitIncrements(evictedId).status()).isEqualTo(Status.SESSION_EXPIRED);
    assertThat(state.rows.getValue(KEY)).isEqualTo(expectedValue);
    assertThat(commitIncrements(new WriteId(activeSession, sequence, sequence)).status())
        .isEqualTo(Status.OK);
    assertThat(commitIncrements(new WriteId(createSession(), 0, 0)).status()).isEqualTo(Status.OK);
  }

  /** Regression case 18. */
  @Test
  void ignoresEntryLoggedInALaterTerm() {
    var entry = new LogEntry(TERM, List.of(new Command.SetRow(new KeyValue(KEY, new byte[1]))));
    state.applyEntry(TERM + 1, LogEntry.decode(entry.encode()));
    assertThat(state.rows.getValue(KEY)).isNull();
  }

  @Test
  void snapshotExcludesChangesMadeWhileItIsWritten() throws IOException {
    changeRandomRows();
    var record =
        new OriginRecord(new StorePosition(3, 0), 5, 7, new long[] {11, 13}, new long[] {11});
    state.applyEntry(TERM, new LogEntry(TERM, List.of(new Command.UpdateOrigin(record))));
    byte[] expectedRows = encodeRows(state);
    StateMachine.Snapshot snapshot = state.captureSnapshot();
    changeRandomRows();
    var output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            changeRandomRows();
            super.write(bytes, offset, length);
          }
        };
    snapshot.writeTo(output);

    ShardState restored = ShardState.readSnapshot(new ByteArrayInputStream(output.toByteArray()));
    assertThat(encodeRows(restored)).isEqualTo(expectedRows).isNotEqualTo(encodeRows(state));
    assertThat(restored.origin.exportRecord())
        .usingRecursiveComparison()
        .isEqualTo(new OriginRecord(new StorePosition(3, 0), 5, 7, new long[] {13}, new long[0]));
  }

  @Test
  void viewExcludesChangesMadeWhileItIsRead() {
    changeRandomRows();
    byte[] expectedRows = encodeRows(state);
    RowTable.Snapshot view = state.rows.openSnapshot();
    List<KeyValue> rows = new ArrayList<>();

    do {
      changeRandomRows();
    } while (rows.addAll(
        view.readRows(rows.isEmpty() ? new byte[0] : rows.getLast().key(), 100_000)));

    assertThat(KeyValue.encodeList(rows)).isEqualTo(expectedRows);
  }

  @Test
  void rejectsEveryTruncatedOrCorruptSnapshot() throws IOException {
    commitIncrements(new WriteId(createSession(), 0, 0));
    byte[] snapshot = writeSnapshot();
    for (int index = 0; index < snapshot.length; index++) {
      byte[] corrupt = snapshot.clone();
      corrupt[index] ^= 1;
      for (byte[] input : List.of(corrupt, Arrays.copyOf(snapshot, index))) {
        assertThatIOException()
            .isThrownBy(() -> ShardState.readSnapshot(new ByteArrayInputStream(input)));
      }
    }
  }

  @Test
  void rejectsMalformedWriteRequests() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WriteRequest.decode(new byte[] {9}))
        .withMessage("store format version is 9, expected 1");
    for (int run = 0; run < 10_000; run++) {
      byte[] message = new byte[1 + random.nextInt(50)];
      message[random.nextInt(message.length)] = (byte) random.nextInt();
      message[0] = 1;
      assertThatIllegalArgumentException().isThrownBy(() -> WriteRequest.decode(message));
    }
  }

  private SessionId createSession() {
    return new SessionId(new UUID(0, random.nextLong()), state.sessions.getGeneration());
  }

  /** Commits one batch and returns its last reply. */
  @CanIgnoreReturnValue
  private WriteReply commitIncrements(WriteId... ids) {
    var evaluator =
        new BatchEvaluator(
            state,
            registry,
            ClusterVersion.LATEST,
            maxRowHeapBytes,
            new PendingRows().new Reservation(),
            (_, _) -> {});
    var increment = new WriteOperation.Apply(new KeyValue(KEY, "1".getBytes(UTF_8)), "add");
    WriteReply reply = null;
    for (WriteId id : ids) {
      reply = evaluator.findRecordedReply(id);
      if (reply == null) {
        reply = evaluator.evaluateWrite(new WriteRequest(id, List.of(increment)));
      }
    }
    var entry = new LogEntry(TERM, evaluator.createCommands(evaluator.getChangedRows()));
    state.applyEntry(TERM, LogEntry.decode(entry.encode()));
    return reply;
  }

  private void changeRandomRows() {
    for (int count = 0; count < 2000; count++) {
      byte[] value = random.nextInt(4) == 0 ? null : new byte[random.nextInt(2000)];
      state.rows.setRow(new KeyValue(COUNTERS.getKey(random.nextInt(10_000)).toBytes(), value));
    }
  }

  private static byte[] encodeRows(ShardState source) {
    return KeyValue.encodeList(source.rows.scanPrefix(new byte[0]).toList());
  }

  private byte[] writeSnapshot() throws IOException {
    var output = new ByteArrayOutputStream();
    state.captureSnapshot().writeTo(output);
    return output.toByteArray();
  }

  private void restoreFromSnapshot() throws IOException {
    state = ShardState.readSnapshot(new ByteArrayInputStream(writeSnapshot()));
  }
}
