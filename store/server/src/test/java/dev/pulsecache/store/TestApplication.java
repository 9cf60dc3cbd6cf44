package dev.pulsecache.store;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.RejectedException;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.store.read.ReadQueue;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** The service {@code app}, with instances {@link #READER} and {@link #WRITER}. */
public final class TestApplication implements Application {
  static final String READER = "app-0";
  static final String WRITER = "app-1";

  public static final Table<Long> COUNTERS = Table.of("counters", Long.class);
  static final Table<Long> ACCOUNTS = Table.of("accounts", Long.class).withPartitionParts(1);
  static final Table<Long> SQUARES = Table.of("squares", Long.class);
  static final Table<Long> SLOW_ROWS = Table.of("slow_rows", Long.class);
  static final Table<byte[]> BLOBS = Table.of("blobs", Codec.bytes());

  /** Returns the sum, which must not be negative or overflow. */
  static final UpdateFunction<Long, Long, Long> ADD =
      UpdateFunction.of(
          "add",
          COUNTERS,
          Long.class,
          Long.class,
          (current, delta) -> {
            long sum = Math.addExact(current.orElse(0L), delta);
            if (sum < 0) {
              throw new RejectedException("insufficient balance");
            }
            return new Update<>(sum, sum);
          });

  /** Throws an error that no caller can recover from. */
  static final UpdateFunction<Long, Long, Long> EXHAUST_HEAP =
      UpdateFunction.of(
          "exhaust_heap",
          COUNTERS,
          Long.class,
          Long.class,
          (_, _) -> {
            throw new OutOfMemoryError("injected");
          });

  /** Returns a reply of the given length, which the shard keeps for deduplication. */
  static final UpdateFunction<Long, Integer, String> CREATE_REPLY =
      UpdateFunction.of(
          "create_reply",
          COUNTERS,
          Integer.class,
          String.class,
          (_, length) -> new Update<>(0L, "x".repeat(length)));

  static final ReadEndpoint<String, Long> GET =
      ReadEndpoint.of("app.get", String.class, Long.class);
  static final ReadEndpoint<String, Integer> COUNT_ROWS =
      ReadEndpoint.of("app.count_rows", String.class, Integer.class);
  static final ReadEndpoint<String, Boolean> IS_LOW =
      ReadEndpoint.of("app.is_low", String.class, Boolean.class);
  static final WriteEndpoint<String, Long> INCREMENT =
      WriteEndpoint.of("app.increment", String.class, Long.class);

  /**
   * A lease that does not lapse on a loaded machine, and that no test can wait out. The audit is
   * off, so that tests can count store reads.
   */
  static final Map<String, ?> LONG_LEASE =
      Map.of("lease", Map.of("duration", "600s", "link_timeout", "200s"), "audit_sample_rate", 0);

  static StoreCluster startCluster(Path directory, int shardCount, Map<String, ?> settings) {
    return new StoreCluster(
        directory, shardCount, Map.of("app", 2), settings, new TestApplication());
  }

  @Override
  public void register(Registry registry) {
    registry.addUpdateFunction(ADD);
    registry.addUpdateFunction(EXHAUST_HEAP);
    registry.addUpdateFunction(CREATE_REPLY);
    registry.addInitialValues(SQUARES, key -> key.getLong(0) * key.getLong(0));
    registry.addInitialValues(
        SLOW_ROWS,
        key -> {
          LockSupport.parkNanos(ReadQueue.TIME_SLICE_NS);
          return key.getLong(0);
        });
    registry.addRead(
        GET, (context, name) -> context.getStore().get(COUNTERS.getKey(name)).orElse(0L));
    registry.addRead(
        COUNT_ROWS, (context, name) -> context.getStore().scan(COUNTERS.getKey(name)).size());
    registry.addRead(
        IS_LOW,
        (context, name) -> context.getStore().get(COUNTERS.getKey(name)).orElse(0L) < 10_000);
    registry.addWrite(
        INCREMENT, (context, name) -> context.getStore().update(COUNTERS.getKey(name), ADD, 1L));
  }
}
