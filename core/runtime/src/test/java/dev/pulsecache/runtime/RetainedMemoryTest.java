package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Memory that no budget counts any more must be unreachable. */
class RetainedMemoryTest {
  /** Gives the handlers the arrays that the runtime holds. */
  private static final Codec<byte[]> UNCOPIED_BYTES =
      new Codec<>() {
        @Override
        public byte[] encode(byte[] value) {
          return value;
        }

        @Override
        public byte[] decode(byte[] bytes) {
          return bytes;
        }
      };

  private static final ReadEndpoint<byte[], byte[]> FRONT_BYTES =
      ReadEndpoint.of("front.get_bytes", UNCOPIED_BYTES, UNCOPIED_BYTES);
  private static final ReadEndpoint<byte[], byte[]> MIDDLE_BYTES =
      ReadEndpoint.of("middle.get_bytes", UNCOPIED_BYTES, UNCOPIED_BYTES);

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final List<WeakReference<byte[]>> arrays = new CopyOnWriteArrayList<>();

  @Test
  void unjoinedCallRetainsNoValueOfItsRun() {
    cluster.addRead(
        FRONT_BYTES,
        (context, _) -> {
          var _ = context.callAsync(LEAF, 1);
          byte[] response = trackArray(context.call(MIDDLE_BYTES, new byte[1]));
          return trackArray(response.clone());
        });
    cluster.addRead(
        MIDDLE_BYTES,
        (context, _) -> {
          context.markUncacheable();
          return new byte[1000];
        });
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.addRead(FRONT, (context, key) -> context.call(LEAF, key));
    cluster.start("front-0", "middle-0", "leaf-0");
    cluster.call(FRONT, 0);
    var _ = cluster.pause("leaf-0");

    assertThat(invoke(FRONT_BYTES, new byte[1000], Duration.ofMinutes(5)).join())
        .isEqualTo(Status.OK);

    assertThat(arrays).hasSize(3);
    waitUntilReachableCountIsAtMost(0);
  }

  @Test
  void blockedHandlerRetainsOnlyItsFirstRead() {
    var release = new CountDownLatch(1);
    var runCount = new AtomicInteger();
    cluster.addRead(
        FRONT_BYTES,
        (_, request) -> {
          runCount.incrementAndGet();
          release.await();
          return request;
        });
    cluster.start("front-0");

    List<CompletableFuture<Status>> statuses = new ArrayList<>();
    Runnable resume = cluster.pause("front-0");
    for (int count = 0; count < 30; count++) {
      statuses.add(invoke(FRONT_BYTES, new byte[1000], Duration.ofSeconds(3)));
    }
    resume.run();

    assertThat(statuses).map(CompletableFuture::join).contains(Status.OUTCOME_UNKNOWN);
    assertThat(runCount).hasValueLessThan(15);
    waitUntilReachableCountIsAtMost(runCount.get());
    release.countDown();
  }

  private byte[] trackArray(byte[] array) {
    arrays.add(new WeakReference<>(array));
    return array;
  }

  private CompletableFuture<Status> invoke(
      ReadEndpoint<?, ?> endpoint, byte[] argument, Duration timeout) {
    ServiceNode node = cluster.getNode("front-0");
    var status = new CompletableFuture<Status>();
    node.invoke(
        node.findEndpoint(endpoint.getName()),
        new CallKey(endpoint.getName(), trackArray(argument)),
        timeout.toNanos(),
        null,
        outcome -> status.complete(outcome.status()));
    return status;
  }

  private void waitUntilReachableCountIsAtMost(int maxCount) {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () -> {
              System.gc();
              assertThat(arrays.stream().filter(array -> !array.refersTo(null)).count())
                  .isLessThanOrEqualTo(maxCount);
            });
  }
}
