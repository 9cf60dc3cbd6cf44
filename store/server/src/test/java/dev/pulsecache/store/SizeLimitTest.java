package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.runtime.call.LimitExceededException;
import dev.pulsecache.store.client.KeyValue;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each call is within a few bytes of the payload limit of a link. */
final class SizeLimitTest {
  private static final Table<byte[]> FILES = Table.of("files", Codec.bytes()).withPartitionParts(1);
  private static final int HALF_LIMIT_BYTES = 4 << 20;

  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
  }

  @Test
  void scanWhoseRowsAloneFitIsRefused() {
    for (int index = 0; index < 2; index++) {
      Key<byte[]> key = FILES.getKey("a", index);
      var value = new byte[HALF_LIMIT_BYTES - new KeyValue(key.toBytes(), null).getEncodedBytes()];
      cluster.evaluate(WRITER, context -> context.getStore().putAsync(key, value).join());
    }

    assertThatThrownBy(
            () -> cluster.evaluate(READER, context -> context.getStore().scan(FILES.getKey("a"))))
        .hasMessageContaining("scan length in bytes");
  }

  @Test
  void largestBatchThatIsNotRefusedCommits() {
    boolean isCommitted =
        cluster.evaluate(
            WRITER,
            context -> {
              for (int length = HALF_LIMIT_BYTES - 64; ; length -= 8) {
                try {
                  return context
                      .getStore()
                      .commit(
                          new Batch()
                              .put(FILES.getKey("a", 0), new byte[HALF_LIMIT_BYTES])
                              .put(FILES.getKey("a", 1), new byte[length]));
                } catch (LimitExceededException e) {
                  assertThat(e).hasMessageContaining("write length in bytes");
                }
              }
            });

    assertThat(isCommitted).isTrue();
  }
}
