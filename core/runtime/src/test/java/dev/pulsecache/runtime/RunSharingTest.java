package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Handler;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.IntegrationContext;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Outcomes that concurrent callers must not share. */
class RunSharingTest {
  private static final int CALL_COUNT = 20;

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final AtomicInteger runCount = new AtomicInteger();

  private int countDistinctResponses(Handler<ReadContext, Integer, Integer> leaf) {
    cluster.addRead(
        FRONT,
        (context, key) -> {
          Runnable resume = cluster.pause("middle-0");
          var futures =
              IntStream.range(0, CALL_COUNT).mapToObj(_ -> context.callAsync(MIDDLE, key)).toList();
          resume.run();
          return Set.copyOf(context.joinAll(futures)).size();
        });
    cluster.addRead(MIDDLE, (context, key) -> context.call(LEAF, key));
    cluster.addRead(LEAF, leaf);
    cluster.start("front-0", "middle-0", "leaf-0");
    return cluster.call(FRONT, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"off", "shadow"})
  void runsHandlerOncePerCall(String mode) {
    cluster.addInstances("front-0", "middle-0", "leaf-0");
    cluster.setField("cache_modes", Map.of(LEAF.getName(), mode));

    assertThat(
            countDistinctResponses(
                (_, key) -> {
                  runCount.incrementAndGet();
                  return key;
                }))
        .isOne();
    assertThat(runCount).hasValueGreaterThanOrEqualTo(CALL_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"shadow", "on"})
  void doesNotShareShadowOrExpiredOutcomeThatRacedAWrite(String mode) {
    cluster.addInstances("front-0", "middle-0", "leaf-0");
    cluster.setField("cache_modes", Map.of(LEAF.getName(), mode));

    assertThat(
            countDistinctResponses(
                (context, _) -> {
                  IntegrationContext.of(context).markUnsaved(UnsavedReason.WRITE_IN_PROGRESS);
                  if (mode.equals("on")) {
                    context.expireAt(Instant.EPOCH);
                  }
                  return runCount.incrementAndGet();
                }))
        .isEqualTo(CALL_COUNT);
  }

  @Test
  void doesNotShareResultAfterCaughtError() {
    assertThat(
            countDistinctResponses(
                (context, _) -> {
                  IntegrationContext.of(context).markUnsaved(UnsavedReason.ERROR);
                  return runCount.incrementAndGet();
                }))
        .isEqualTo(CALL_COUNT);
  }
}
