package dev.pulsecache.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Table;
import dev.pulsecache.store.RowEvolutionTest.WrappedCodec;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Puts through a custom codec, in a JVM in which one handler run may hold 32 MiB. */
@Timeout(180)
final class RetryMemoryTest {
  record Document(Map<String, String> sections) {}

  static final Table<Document> DOCUMENTS =
      Table.of("documents", new WrappedCodec<>(Codec.json(Document.class))).withPartitionParts(1);
  static final String TEXT = "x".repeat(200_000);

  @Test
  void putsOfOneRowCountOnce(@TempDir Path directory) throws Exception {
    assertThat(PagedMemoryTest.runInSmallHeap(RetryMemoryTest.class, directory, 100))
        .contains("stored [section100]");
  }

  @Test
  void smallBatchReplacesRowsAboveTheMemoryLimit(@TempDir Path directory) throws Exception {
    assertThat(PagedMemoryTest.runInSmallHeap(SmallBatch.class, directory, 180))
        .doesNotContain("1/8 of the heap")
        .contains("committed true");
  }

  static final class SmallBatch {
    private SmallBatch() {}

    public static void main(String[] arguments) {
      var stored = new Document(Map.of("section", TEXT));
      var batch = new Batch();
      for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
        batch.put(DOCUMENTS.getKey(0, index), new Document(Map.of()));
      }
      try (var cluster =
          startCluster(
              arguments[0], registry -> registry.addInitialValues(DOCUMENTS, _ -> stored))) {
        System.out.println(
            "committed "
                + cluster.evaluate(
                    TestApplication.WRITER, context -> context.getStore().commit(batch)));
      }
    }
  }

  public static void main(String[] arguments) {
    int putCount = Integer.parseInt(arguments[1]);
    var key = DOCUMENTS.getKey(0);
    try (var cluster = startCluster(arguments[0], _ -> {})) {
      Document stored =
          cluster.evaluate(
              TestApplication.WRITER,
              context -> {
                for (int index = 1; index <= putCount; index++) {
                  context.getStore().put(key, new Document(Map.of("section" + index, TEXT)));
                }
                return context.getStore().get(key).orElseThrow();
              });
      System.out.println("stored " + stored.sections().keySet());
    }
  }

  static StoreCluster startCluster(String directory, Application application) {
    return new StoreCluster(
        Path.of(directory), 1, Map.of("app", 2), Map.of("request_timeout", "60s"), application);
  }
}
