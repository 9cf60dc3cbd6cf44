package dev.pulsecache.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Table;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The audit of a result that survives writes by early cutoff. */
@Timeout(180)
final class AuditCutoffTest {
  private static final Table<Long> ROWS = Table.of("rows", Long.class);
  private static final ReadEndpoint<Integer, Long> OUTER =
      ReadEndpoint.of("outer.get", Integer.class, Long.class);

  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;

  @Test
  void passesAuditOfDeterministicHandlerDuringWrite() {
    var shouldBlock = new AtomicBoolean();
    var written = new CompletableFuture<Void>();
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("outer", 1),
            Map.of("audit_sample_rate", 1),
            registry ->
                registry.addRead(
                    OUTER,
                    (context, key) -> {
                      long first = readRow(context, key);
                      if (first == 1) {
                        return 0L;
                      }
                      if (shouldBlock.getAndSet(false)) {
                        written.join();
                      }
                      return readRow(context, key) - first;
                    }));
    writeRow(0, 1).join();
    cluster.callUntilCached("outer-0", OUTER, 0);
    writeRow(0, 2).join();
    shouldBlock.set(true);
    StoreCluster.waitUntil(
        () -> {
          var _ = cluster.invoke("outer-0", OUTER, 0, StoreCluster.TIMEOUT);
          return !shouldBlock.get();
        });

    writeRow(0, 3).join();
    var auditor = cluster.getInstance("outer-0").getAuditor();
    long comparisonCount = auditor.getComparisonCount();
    written.complete(null);

    StoreCluster.waitUntil(
        () -> {
          var _ = cluster.invoke("outer-0", OUTER, 0, StoreCluster.TIMEOUT);
          return auditor.getComparisonCount() > comparisonCount + 1
              || auditor.hasFailed(OUTER.getName());
        });
    assertThat(auditor.getMismatchCount()).isZero();
  }

  private static long readRow(ReadContext context, int key) {
    return context.getStore().get(ROWS.getKey(key)).orElse(0L);
  }

  private CompletableFuture<Long> writeRow(int key, long value) {
    return cluster.evaluateAsync(
        "outer-0",
        StoreCluster.TIMEOUT,
        context -> {
          context.getStore().put(ROWS.getKey(key), value);
          return value;
        });
  }
}
