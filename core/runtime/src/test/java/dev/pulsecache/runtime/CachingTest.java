package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.decodeResponse;
import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Handler;
import dev.pulsecache.api.NotFoundException;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.RejectedException;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.ManagerStats;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.CallScope;
import dev.pulsecache.runtime.call.Callee;
import dev.pulsecache.runtime.handler.HandlerContext;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CachingTest {
  record Basket(List<Integer> items) {}

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final AtomicInteger source = new AtomicInteger();

  private void startChain(Handler<ReadContext, Integer, Integer> leaf) {
    startChain((context, key) -> context.call(LEAF, key), leaf);
  }

  private void startChain(
      Handler<ReadContext, Integer, Integer> middle, Handler<ReadContext, Integer, Integer> leaf) {
    cluster.addRead(FRONT, (context, key) -> context.call(MIDDLE, key));
    cluster.addRead(MIDDLE, middle);
    cluster.addRead(LEAF, leaf);
    cluster.start("front-0", "middle-0", "leaf-0");
  }

  @Test
  void cachesEveryLevelUntilTheLeafIsInvalidated() {
    startChain((_, key) -> key + source.get());
    assertThat(cluster.call(FRONT, 1)).isEqualTo(1);
    assertThat(cluster.call(FRONT, 1)).isEqualTo(1);
    assertThat(cluster.call(MIDDLE, 1)).isEqualTo(1);
    assertThat(List.of(FRONT, MIDDLE, LEAF)).map(cluster::getRunCount).containsOnly(1L);

    source.set(10);
    cluster.invalidate("leaf-0");

    assertThat(cluster.call(FRONT, 1)).isEqualTo(11);
  }

  @Test
  void cachesBulkCallsPerItem() {
    startChain(
        (context, count) ->
            context.callAll(LEAF, IntStream.range(0, count).boxed().toList()).hashCode(),
        (_, key) -> -key);

    cluster.call(FRONT, 100);

    assertThat(cluster.call(FRONT, 120))
        .isEqualTo(IntStream.range(0, 120).mapToObj(key -> -key).toList().hashCode());
    assertThat(cluster.getRunCount(LEAF)).isEqualTo(120);
  }

  @Test
  void cachesNotFoundButNoError() {
    startChain(
        (_, key) -> {
          throw switch (key) {
            case 0 -> new NotFoundException("no such product");
            case 1 -> new RejectedException("closed");
            default -> new IllegalStateException("private detail");
          };
        });
    for (int round = 1; round <= 2; round++) {
      assertThat(cluster.getStatus(FRONT, 0)).isEqualTo(Status.NOT_FOUND);
      assertThat(cluster.getStatus(FRONT, 1)).isEqualTo(Status.REJECTED);
      Outcome failure = cluster.invoke(FRONT, 2).join();
      assertThat(failure.status()).isEqualTo(Status.FAILED);
      assertThat(new String(failure.body(), UTF_8))
          .contains("leaf.get")
          .doesNotContain("private detail");
      assertThat(cluster.getRunCount(LEAF)).isEqualTo(1 + 2L * round);
    }
  }

  @Test
  void doesNotCacheFallbackForFailedCall() {
    startChain(
        (context, key) -> {
          try {
            return context.call(LEAF, key);
          } catch (ServiceException e) {
            return -1;
          }
        },
        (_, key) -> key / source.get());
    assertThat(cluster.call(FRONT, 6)).isEqualTo(-1);

    source.set(2);

    assertThat(cluster.call(FRONT, 6)).isEqualTo(3);
  }

  @Test
  void doesNotSaveResultWithUnjoinedCall() {
    startChain(
        (context, key) -> {
          var _ = context.callAsync(LEAF, key);
          return -1;
        },
        (_, key) -> key);

    assertThat(cluster.invoke(FRONT, 1).join()).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  void runsUncacheableHandlerOncePerCall() {
    startChain(
        (context, _) -> {
          context.markUncacheable();
          return source.incrementAndGet();
        });

    var responses = IntStream.range(0, 50).mapToObj(_ -> cluster.invoke(FRONT, 1)).toList();

    assertThat(responses).map(response -> decodeResponse(FRONT, response)).doesNotHaveDuplicates();
  }

  @Test
  void propagatesExpiryUpward() {
    var expiry = new AtomicReference<Instant>();
    startChain(
        (context, _) -> {
          expiry.compareAndSet(null, Instant.now().plusMillis(300));
          context.expireAt(source.get() == 0 ? expiry.get() : Instant.MAX);
          return source.getAndIncrement();
        });
    assertThat(cluster.call(FRONT, 1)).isZero();

    waitUntil(() -> Instant.now().isAfter(expiry.get()));

    assertThat(cluster.call(FRONT, 1)).isEqualTo(1);
    assertThat(cluster.call(FRONT, 1)).isEqualTo(1);
  }

  @Test
  void tracksReadOnPoolThreadAndRefusesLateRead() {
    cluster.checkHandlers(
        CompletableFuture.class.getName() + ".*", "java.util.concurrent.atomic.**");
    var leakedContext = new AtomicReference<ReadContext>();
    startChain(
        (context, key) -> {
          leakedContext.set(context);
          return CompletableFuture.supplyAsync(() -> context.call(LEAF, key)).join();
        },
        (_, _) -> source.get());
    assertThat(cluster.invoke(FRONT, 1).join()).isInstanceOf(CachedResponse.class);

    source.set(5);
    cluster.invalidate("leaf-0");

    assertThat(cluster.call(FRONT, 1)).isEqualTo(5);
    for (int key : List.of(1, 2)) {
      assertThatThrownBy(() -> leakedContext.get().call(LEAF, key))
          .isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void readThatStartsAfterInvalidationDoesNotShareStalledRun() {
    var stalled = new Semaphore(0);
    var resumed = new Semaphore(0);
    startChain(
        (context, key) -> {
          int value = context.call(LEAF, key);
          if (value == 0) {
            stalled.release();
            resumed.acquire();
          }
          return value;
        },
        (_, _) -> source.get());
    var earlierRead = cluster.invoke(FRONT, 1);
    stalled.acquireUninterruptibly();

    source.set(1);
    cluster.invalidate("leaf-0");

    assertThat(cluster.call(FRONT, 1)).isEqualTo(1);
    resumed.release();
    earlierRead.join();
    assertThat(cluster.call(FRONT, 1)).isEqualTo(1);
  }

  @Test
  void sharedMissSurvivesTimeoutOfFirstCaller() {
    var leafGate = new CountDownLatch(1);
    startChain(
        (context, _) -> context.call(LEAF, 0),
        (_, _) -> {
          leafGate.await();
          return 7;
        });
    var first = cluster.invoke(FRONT, 0, Duration.ofMillis(100));
    var others =
        IntStream.range(0, 99).mapToObj(index -> cluster.invoke(FRONT, index % 33)).toList();

    assertThat(first.join().status()).isEqualTo(Status.OUTCOME_UNKNOWN);
    leafGate.countDown();

    assertThat(others).map(response -> decodeResponse(FRONT, response)).containsOnly(7);
    assertThat(cluster.getRunCount(LEAF)).isLessThan(12);
  }

  @Test
  void sharesOnlyImmutableDecodedValues() {
    ApplicationCode.addOrganization(Basket.class);
    var getArray = ReadEndpoint.of("leaf.get_array", Integer.class, int[].class);
    var getBasket = ReadEndpoint.of("leaf.get_basket", Integer.class, Basket.class);
    List<Basket> baskets = new CopyOnWriteArrayList<>();
    cluster.addRead(getArray, (_, _) -> new int[] {1});
    cluster.addRead(getBasket, (_, _) -> new Basket(List.of(1)));
    startChain(
        (context, _) -> {
          baskets.add(context.call(getBasket, 0));
          return context.call(getArray, 0)[0]++;
        },
        (_, key) -> key);

    assertThat(List.of(1, 2, 3)).map(key -> cluster.call(FRONT, key)).containsOnly(1);
    assertThat(baskets.get(2)).isSameAs(baskets.get(1));
    assertThat(baskets.get(2).items()).isUnmodifiable();
  }

  @Test
  void endpointWithoutReuseSavesOnlyRepeatedKeys() {
    startChain((_, key) -> key);
    IntStream.range(0, 4100).forEach(key -> cluster.call(FRONT, key));

    assertThat(cluster.invoke(FRONT, -1).join()).isInstanceOf(Outcome.Unsaved.class);
    assertThat(cluster.invoke(FRONT, -1).join()).isInstanceOf(CachedResponse.class);
  }

  @Test
  void endpointWhoseResultsAreInvalidatedUnusedStopsTrackingAtEveryLevel() {
    startChain((_, key) -> key);
    for (int key = 0; key < 200; key++) {
      cluster.call(FRONT, key);
      cluster.invalidate("leaf-0");
    }

    cluster.call(FRONT, -1);

    for (String id : List.of("front-0", "middle-0", "leaf-0")) {
      waitUntil(() -> cluster.getNode(id).getStats().join().resultCount() == 0);
    }
    assertThat(cluster.invoke(FRONT, -1).join()).isInstanceOf(CachedResponse.class);
  }

  @Test
  void keepsNoRecordsWhileCachingIsOff() {
    startChain((_, _) -> source.get());
    cluster.call(FRONT, 1);

    cluster.setField("caching", false);

    for (int value = 1; value <= 3; value++) {
      source.set(value);
      assertThat(cluster.call(FRONT, 1)).isEqualTo(value);
    }
    waitUntil(
        () -> {
          ManagerStats stats = cluster.getNode("middle-0").getStats().join();
          return stats.entryCount() + stats.resultCount() + stats.grantCount() == 0;
        });
  }

  @Test
  void missThatReachesTheLoopAfterTheEntryWasInstalledSendsNoRequest() {
    var key = new CallKey(LEAF.getName(), LEAF.getRequestCodec().encode(1));
    startChain(
        (context, _) -> {
          context.call(LEAF, 1);
          Callee callee = cluster.getNode("middle-0").caller.findCallee(LEAF.getName());
          CallScope scope = ((HandlerContext) context).getScope();
          return scope
              .sendRead(requireNonNull(callee), key, 0, LEAF.getResponseCodec()::decode)
              .join();
        },
        (_, request) -> request);

    assertThat(cluster.call(FRONT, 1)).isEqualTo(1);

    assertThat(cluster.getNode("leaf-0").getStats().join().grantCount()).isOne();
  }

  @Test
  void propagatesTraceContext() {
    var traceContext = new CompletableFuture<String>();
    startChain(
        (context, key) -> {
          traceContext.complete(((HandlerContext) context).getScope().getTraceContext());
          return key;
        });

    cluster.call(FRONT, 1);

    assertThat(traceContext).isCompletedWithValue(TestCluster.TRACE_CONTEXT);
  }

  @Test
  void reportsHitsAndHandlerRunsAsMeters() {
    startChain((context, _) -> context.call(LEAF, 0), (_, key) -> key);
    List.of(1, 2, 3).forEach(key -> cluster.call(FRONT, key));
    var registry = new SimpleMeterRegistry();
    cluster.getNode("middle-0").caller.addCallee("leaf.unused", (_, _) -> null);

    cluster.getNode("middle-0").bindTo(registry);

    assertThat(registry.find("pulse.call.hits").tag("endpoint", "leaf.unused").meters()).isEmpty();
    assertThat(registry.get("pulse.dependency.edges").gauge().value()).isEqualTo(3);
    assertThat(
            registry
                .get("pulse.handler.runs")
                .tag("endpoint", "middle.get")
                .functionCounter()
                .count())
        .isEqualTo(3);
    assertThat(
            registry.get("pulse.call.hits").tag("endpoint", "leaf.get").functionCounter().count())
        .isEqualTo(2);
    assertThat(registry.get("pulse.call.misses").tag("status", "ok").functionCounter().count())
        .isEqualTo(1);
  }
}
