package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Table;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FunctionErrorTest {
  private static final Table<Long> FAILING_ROWS = Table.of("failing_rows", Long.class);

  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of(),
            registry -> {
              new TestApplication().register(registry);
              registry.addInitialValues(
                  FAILING_ROWS,
                  _ -> {
                    throw new Error("injected");
                  });
            });
  }

  @Test
  void errorOfAnUpdateFunctionFailsOnlyItsCall() {
    assertFailsAlone(
        context ->
            context.getStore().update(COUNTERS.getKey("key"), TestApplication.EXHAUST_HEAP, 0L),
        OutOfMemoryError.class);
  }

  @Test
  void errorOfAnInitialValueFunctionFailsOnlyItsCall() {
    assertFailsAlone(context -> context.getStore().get(FAILING_ROWS.getKey(1)), Error.class);
  }

  private void assertFailsAlone(StoreCluster.Task<?> task, Class<? extends Error> errorClass) {
    assertThatThrownBy(() -> cluster.evaluate(WRITER, task))
        .hasMessageContaining("threw " + errorClass.getName());
    assertThat(cluster.call(WRITER, INCREMENT, "key")).isOne();
    assertThat(List.of("store-0-0", "store-0-1", "store-0-2"))
        .noneMatch(id -> cluster.getReplica(id).getTermination().isDone());
  }
}
