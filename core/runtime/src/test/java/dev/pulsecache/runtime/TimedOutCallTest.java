package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.CallScope;
import dev.pulsecache.runtime.handler.HandlerContext;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TimedOutCallTest {
  @AutoClose private final TestCluster cluster = new TestCluster();

  @Test
  void releasesFinishedRunWhileItsCalleeIsPaused() {
    var scope = new AtomicReference<WeakReference<CallScope>>();
    cluster.addRead(
        FRONT,
        (context, key) -> {
          scope.set(new WeakReference<>(((HandlerContext) context).getScope()));
          return context.call(LEAF, key);
        });
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.start("front-0", "leaf-0");
    cluster.call(FRONT, 0);
    var _ = cluster.pause("leaf-0");

    assertThat(cluster.invoke(FRONT, 1, Duration.ofMillis(500)).join().status())
        .isEqualTo(Status.OUTCOME_UNKNOWN);

    await()
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> {
              System.gc();
              return scope.get().refersTo(null);
            });
  }
}
