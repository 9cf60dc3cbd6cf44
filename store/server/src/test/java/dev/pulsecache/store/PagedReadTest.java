package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.ACCOUNTS;
import static dev.pulsecache.store.TestApplication.BLOBS;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.InvalidRequestException;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Page;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.Scan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PagedReadTest {
  private static final ReadEndpoint<Listing, String> LIST =
      ReadEndpoint.of("app.list", Listing.class, String.class);

  private static StoreCluster cluster;

  /** Three rows of a partition, from row 20 upwards or from row 40 downwards. */
  record Listing(String partition, boolean isDescending) {}

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        new StoreCluster(
            directory,
            2,
            Map.of("app", 2),
            TestApplication.LONG_LEASE,
            registry ->
                registry.addRead(
                    LIST,
                    (context, listing) -> {
                      Scan<Long> scan = Scan.of(ACCOUNTS.getKey(listing.partition), 3);
                      scan =
                          listing.isDescending
                              ? scan.withEnd(ACCOUNTS.getKey(listing.partition, 41))
                                  .withDescendingOrder()
                              : scan.withStart(ACCOUNTS.getKey(listing.partition, 20));
                      return context.getStore().scanPage(scan).rows().toString();
                    }));
    for (long index = 0; index < 50; index++) {
      putRow(COUNTERS.getKey("spread", index), index);
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 25, 50, 51})
  void cursorsVisitEveryRowOfEveryShardOnce(int limit) {
    Scan<Long> scan = Scan.of(COUNTERS.getKey("spread"), limit);
    List<Long> expectedValues = LongStream.range(0, 50).boxed().toList();

    assertThat(readAllPages(scan)).extracting(Row::value).isEqualTo(expectedValues);
    assertThat(readAllPages(scan.withDescendingOrder()))
        .extracting(Row::value)
        .isEqualTo(expectedValues.reversed());
    Key<Long> ten = COUNTERS.getKey("spread", 10);
    assertThat(readAllPages(scan.withStart(ten).withEnd(COUNTERS.getKey("spread", 13))))
        .extracting(Row::value)
        .containsExactly(10L, 11L, 12L);
    assertThat(readAllPages(scan.withStart(ten).withEnd(COUNTERS.getKey("spread", 2)))).isEmpty();
  }

  @Test
  void pagesCoverMoreBytesThanOneScanMay() {
    for (int index = 0; index < 30; index++) {
      putRow(BLOBS.getKey(index), new byte[700_000]);
    }

    assertThat(readAllPages(Scan.of(BLOBS.getKey(), 100)))
        .extracting(row -> row.key().getLong(0))
        .isEqualTo(LongStream.range(0, 30).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAChangeInTheRangeThatWasReadInvalidates(boolean isDescending) {
    var listing = new Listing("partition-" + isDescending, isDescending);
    var batch = new Batch();
    for (long index = 0; index < 100; index += 10) {
      batch.put(ACCOUNTS.getKey(listing.partition, index), index);
    }
    cluster.evaluate(WRITER, context -> context.getStore().commit(batch));

    cluster.callUntilCached(READER, LIST, listing);
    for (int index : new int[] {10, 19, 41, 50}) {
      putRow(ACCOUNTS.getKey(listing.partition, index), -1L);
      assertThat(cluster.isCached(READER, LIST, listing)).as("after row %d", index).isTrue();
    }
    for (int index : new int[] {20, 40, 25}) {
      String before = cluster.callUntilCached(READER, LIST, listing);
      putRow(ACCOUNTS.getKey(listing.partition, index), -2L);
      assertThat(cluster.call(READER, LIST, listing))
          .as("after row %d", index)
          .isNotEqualTo(before);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,,limit is 0", "10001,,limit is 10001", "1,x,cursor", "1,1%%,cursor"})
  void rejectsAnInvalidLimitOrCursor(int limit, String cursor, String expectedMessage) {
    Scan<Long> scan = Scan.of(COUNTERS.getKey(), limit).withCursor(cursor);

    assertThatThrownBy(() -> cluster.evaluate(READER, context -> context.getStore().scanPage(scan)))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsATruncatedCursorAndOneOfAnotherPrefix() {
    Scan<Long> first = Scan.of(COUNTERS.getKey("spread"), 5);
    String cursor =
        cluster.evaluate(
            READER, context -> requireNonNull(context.getStore().scanPage(first).nextCursor()));
    List<Scan<Long>> scans = new ArrayList<>();
    for (int length = 1; length < cursor.length(); length++) {
      scans.add(first.withCursor(cursor.substring(0, length)));
    }
    scans.add(Scan.of(COUNTERS.getKey("other"), 5).withCursor(cursor));
    scans.add(Scan.of(ACCOUNTS.getKey("spread"), 5).withCursor(cursor));

    for (Scan<Long> scan : scans) {
      assertThatThrownBy(
              () -> cluster.evaluate(READER, context -> context.getStore().scanPage(scan)))
          .isInstanceOf(InvalidRequestException.class);
    }
  }

  private static <V> List<Row<V>> readAllPages(Scan<V> scan) {
    List<Row<V>> rows = new ArrayList<>();
    String cursor = null;
    do {
      Scan<V> next = scan.withCursor(cursor);
      Page<V> page = cluster.evaluate(READER, context -> context.getStore().scanPage(next));
      assertThat(page.rows()).hasSizeLessThanOrEqualTo(scan.limit());
      rows.addAll(page.rows());
      cursor = page.nextCursor();
    } while (cursor != null);
    return rows;
  }

  private static <V> void putRow(Key<V> key, V value) {
    cluster.evaluate(WRITER, context -> context.getStore().putAsync(key, value).join());
  }
}
