package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.FRONT_WRITE;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.NotFoundException;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.integration.IntegrationContext;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A handler returns while its calls or external operations are unfinished. */
class AbandonedWorkTest {
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final CountDownLatch gate = new CountDownLatch(1);

  private void startCluster(Handler<ReadContext, Integer, Integer> front) {
    cluster.addRead(FRONT, front);
    cluster.addRead(
        LEAF,
        (_, key) -> {
          gate.await();
          return key;
        });
    cluster.start("front-0", "leaf-0");
  }

  @Test
  void refusesContextAfterHandlerHasReturned() {
    var firstContext = new AtomicReference<ReadContext>();
    startCluster((context, key) -> firstContext.compareAndSet(null, context) ? 0 : key);
    cluster.call(FRONT, 7);

    assertThatThrownBy(() -> requireNonNull(firstContext.get()).call(LEAF, 7))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void joinAllWaitsForCompositeFutureAfterFailure() {
    gate.countDown();
    var joinedValue = new AtomicInteger();
    startCluster(
        (context, key) -> {
          CallFuture<Integer> failed =
              () -> {
                throw new NotFoundException("absent");
              };
          CallFuture<Integer> composite = () -> joinedValue.addAndGet(context.call(LEAF, key));
          assertThatThrownBy(() -> context.joinAll(List.of(failed, composite)))
              .isInstanceOf(NotFoundException.class);
          return joinedValue.get();
        });

    assertThat(cluster.call(FRONT, 7)).isEqualTo(7);
  }

  @Test
  void doesNotCacheRunWithUnfinishedExternalRead() {
    startCluster(
        (context, key) -> {
          var operation = IntegrationContext.of(context).startExternalRead();
          if (key == 0) {
            operation.close();
          }
          return key;
        });

    assertThat(cluster.invoke(FRONT, 0).join()).isInstanceOf(CachedResponse.class);
    assertThat(cluster.invoke(FRONT, 1).join()).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  void reportsUnknownOutcomeForUnfinishedExternalWrite() {
    cluster.addWrite(
        FRONT_WRITE,
        (context, _) -> {
          var _ = IntegrationContext.of(context).startExternalWrite();
          throw new ServiceException(ServiceException.Kind.UNAVAILABLE, "a parallel call failed");
        });
    cluster.start("front-0");

    assertThat(cluster.getStatus(FRONT_WRITE, 0)).isEqualTo(Status.OUTCOME_UNKNOWN);
  }
}
