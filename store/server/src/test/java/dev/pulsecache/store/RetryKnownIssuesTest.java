package dev.pulsecache.store;

import static dev.pulsecache.store.RetryMemoryTest.DOCUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Batch;
import dev.pulsecache.store.RetryMemoryTest.Document;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Uses a JVM in which one handler run may hold 32 MiB. */
@Timeout(180)
final class RetryKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "The rows that custom codec puts must read first count toward the handler's limit",
      withExceptions = AssertionError.class)
  void smallBatchReplacesRowsAboveTheMemoryLimit(@TempDir Path directory) throws Exception {
    assertThat(PagedMemoryTest.runInSmallHeap(RetryKnownIssuesTest.class, directory, 180))
        .doesNotContain("1/8 of the heap")
        .contains("committed true");
  }

  public static void main(String[] arguments) {
    var stored = new Document(Map.of("section", RetryMemoryTest.TEXT));
    var batch = new Batch();
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
      batch.put(DOCUMENTS.getKey(0, index), new Document(Map.of()));
    }
    try (var cluster =
        RetryMemoryTest.startCluster(
            arguments[0], registry -> registry.addInitialValues(DOCUMENTS, _ -> stored))) {
      System.out.println(
          "committed "
              + cluster.evaluate(
                  TestApplication.WRITER, context -> context.getStore().commit(batch)));
    }
  }
}
