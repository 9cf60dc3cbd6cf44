package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Outcome;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FallbackKnownIssuesTest {
  @AutoClose private final TestCluster cluster = new TestCluster();

  @Test
  @ExpectedToFail(
      value = "A handler that polls a task which never starts shows no timeout",
      withExceptions = AssertionError.class)
  void doesNotCacheFallbackAfterPolling() {
    cluster.addRead(FRONT, (_, _) -> new CompletableFuture<Integer>().getNow(-1));
    cluster.start("front-0");

    assertThat(cluster.invoke(FRONT, 7).join()).isInstanceOf(Outcome.Unsaved.class);
  }
}
