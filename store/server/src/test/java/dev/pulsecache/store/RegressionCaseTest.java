package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.TIMEOUT;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.ACCOUNTS;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.protocol.manager.Outcome;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults that other caches have shipped, on a chain of seven real services above a real store.
 * Level 1 reads the store and level 7 is the gateway. docs/internals/verification.md lists the
 * cases.
 */
final class RegressionCaseTest {
  private static final int TOP_LEVEL = 7;
  private static final String GATEWAY = getInstanceId(TOP_LEVEL);
  private static final WriteEndpoint<String, Long> SET_TO_ONE =
      WriteEndpoint.of("level4.set_to_one", String.class, Long.class);
  private static final ReadEndpoint<Pair, Pair> ECHO =
      ReadEndpoint.of("level1.echo", Pair.class, Pair.class);

  /** The next run of such a handler waits for the future after it has read its input. */
  private static final Map<Handler, CompletableFuture<Void>> stalls = new ConcurrentHashMap<>();

  private static StoreCluster cluster;

  private record Handler(int level, String row) {}

  record Pair(String first, String second) {}

  private record StalledRead(
      CompletableFuture<Void> resumption, CompletableFuture<Outcome> outcome) {
    Outcome resumeHandler() {
      resumption.complete(null);
      return outcome.join();
    }
  }

  @BeforeAll
  static void startSharedCluster(@TempDir Path directory) {
    cluster = startCluster(directory, TestApplication.LONG_LEASE);
  }

  private static StoreCluster startCluster(Path directory, Map<String, ?> settings) {
    Map<String, Integer> instanceCounts =
        IntStream.rangeClosed(1, TOP_LEVEL)
            .boxed()
            .collect(toMap(level -> "level" + level, _ -> 1));
    return new StoreCluster(
        directory, 1, instanceCounts, settings, RegressionCaseTest::registerHandlers);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static void registerHandlers(Registry registry) {
    IntStream.rangeClosed(1, TOP_LEVEL).forEach(level -> registerLevel(registry, level));
    registry.addRead(ECHO, (_, pair) -> pair);
    registry.addWrite(
        SET_TO_ONE,
        (context, row) -> {
          context.getStore().put(getKey(row), 1L);
          return 1L;
        });
  }

  private static void registerLevel(Registry registry, int level) {
    ReadEndpoint<String, Long> callee = getEndpoint(level - 1);
    registry.addRead(
        getEndpoint(level),
        (context, row) -> {
          long value =
              level == 1
                  ? context.getStore().get(getKey(row)).orElse(0L)
                  : context.call(callee, row);
          CompletableFuture<Void> resumption = stalls.remove(new Handler(level, row));
          if (resumption != null) {
            resumption.join();
          }
          return value;
        });
  }

  /** Regression case 1. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void replyDelayedAcrossAWriteIsNotCached(int level) {
    String row = "delayed-" + level;
    cluster.callUntilCached(GATEWAY, getEndpoint(TOP_LEVEL), "warm-up");
    StalledRead read = startStalledRead(TOP_LEVEL, new Handler(level, row));

    writeRows(List.of(row));
    Outcome outcome = read.resumeHandler();

    assertThat(getEndpoint(TOP_LEVEL).getResponseCodec().decode(outcome.body())).isIn(0L, 1L);
    assertFreshAtEveryLevel(row);
  }

  /** Regression case 3. */
  @Test
  void batchPreventsTheSavesOfTwentyStalledHandlers() {
    List<String> rows = IntStream.range(0, 20).mapToObj(index -> "batch-" + index).toList();
    rows.forEach(row -> cluster.callUntilCached(getInstanceId(1), getEndpoint(1), row));
    List<StalledRead> reads =
        rows.stream().map(row -> startStalledRead(2, new Handler(2, row))).toList();

    writeRows(rows);

    assertThat(reads).map(StalledRead::resumeHandler).hasOnlyElementsOfType(Outcome.Unsaved.class);
    rows.forEach(RegressionCaseTest::assertFreshAtEveryLevel);
  }

  /** Regression case 4. */
  @Test
  void handlerThatRunsDuringACacheClearIsNotSaved() {
    cluster.callUntilCached(getInstanceId(1), getEndpoint(1), "cleared");
    StalledRead read = startStalledRead(2, new Handler(2, "cleared"));

    // The filter spares the handler's input, so that only the clear itself can prevent the save.
    cluster
        .getInstance(getInstanceId(2))
        .clearCache(key -> key.getEndpoint().startsWith("level2"))
        .join();

    assertThat(read.resumeHandler()).isInstanceOf(Outcome.Unsaved.class);
    writeRows(List.of("cleared"));
    assertFreshAtEveryLevel("cleared");
  }

  /** Regression case 5. The gateway cannot learn of the restart, so only its lease protects it. */
  @Test
  void writeRightAfterTheRestartOfAMiddleInstanceIsVisible(@TempDir Path directory) {
    ReadEndpoint<String, Long> endpoint = getEndpoint(TOP_LEVEL);
    try (StoreCluster chain = startCluster(directory, Map.of())) {
      chain.callUntilCached(GATEWAY, endpoint, "row");
      chain.getNetwork().isolateProcess(GATEWAY);
      chain.stopProcess(getInstanceId(4));
      chain.startProcess(getInstanceId(4));

      chain.call(getInstanceId(4), SET_TO_ONE, "row");

      assertThat(chain.isCached(GATEWAY, endpoint, "row")).isFalse();
      chain.getNetwork().unblockTraffic();
      Outcome outcome =
          Awaitility.await()
              .atMost(TIMEOUT)
              .until(
                  () -> chain.invoke(GATEWAY, endpoint, "row", TIMEOUT).join(),
                  reply -> reply.status().isCacheable());
      assertThat(endpoint.getResponseCodec().decode(outcome.body())).isEqualTo(1);
    }
  }

  /** Regression case 7, for the encoding of arguments. */
  @Test
  void argumentsWithEqualConcatenationsOrHashCodesAreDistinct() {
    for (Pair pair :
        List.of(new Pair("ab", "c"), new Pair("a", "bc"), new Pair("Aa", ""), new Pair("BB", ""))) {
      assertThat(cluster.callUntilCached(getInstanceId(1), ECHO, pair)).isEqualTo(pair);
    }
  }

  /** Regression case 16. */
  @Test
  void requestReadsItsOwnWriteThroughTheOtherArmOfADiamond() {
    cluster.callUntilCached(GATEWAY, getEndpoint(TOP_LEVEL), "diamond");
    ReadEndpoint<String, Long> readArm = getEndpoint(TOP_LEVEL - 1);

    List<Long> values =
        cluster.evaluate(
            GATEWAY,
            context ->
                List.of(
                    context.call(readArm, "diamond"),
                    context.call(SET_TO_ONE, "diamond"),
                    context.call(readArm, "diamond")));

    assertThat(values).containsExactly(0L, 1L, 1L);
  }

  private static StalledRead startStalledRead(int entryLevel, Handler handler) {
    var resumption = new CompletableFuture<Void>();
    stalls.put(handler, resumption);
    CompletableFuture<Outcome> outcome =
        cluster.invoke(getInstanceId(entryLevel), getEndpoint(entryLevel), handler.row(), TIMEOUT);
    waitUntil(() -> !stalls.containsKey(handler));
    return new StalledRead(resumption, outcome);
  }

  /** Changes each row from absent to 1, atomically. */
  private static void writeRows(List<String> rows) {
    var batch = new Batch();
    rows.forEach(row -> batch.put(getKey(row), 1L));
    cluster.evaluate(getInstanceId(1), context -> context.getStore().commit(batch));
  }

  private static void assertFreshAtEveryLevel(String row) {
    for (int level = TOP_LEVEL; level >= 1; level--) {
      assertThat(cluster.call(getInstanceId(level), getEndpoint(level), row))
          .as("%s at level %d", row, level)
          .isEqualTo(1);
    }
  }

  private static Key<Long> getKey(String row) {
    return ACCOUNTS.getKey("regression", row);
  }

  private static String getInstanceId(int level) {
    return "level" + level + "-0";
  }

  private static ReadEndpoint<String, Long> getEndpoint(int level) {
    return ReadEndpoint.of("level" + level + ".get", String.class, Long.class);
  }
}
