package com.acme.shop;

import static com.acme.shop.ScriptedCatalog.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A method that runs until the request timeout. */
@Timeout(180)
class RequestTimeoutTest {
  /** The instance's own timeout overtakes about half of the responses, so it makes 30 calls. */
  @Test
  void discardsPartialResponseAfterRequestTimeout(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, "catalog", "200ms")) {
      var stub = CatalogGrpc.newBlockingStub(cluster.connect(cluster.catalogAddress));
      for (int index = 0; index < 30; index++) {
        ProductRequest request = createRequest("partial/" + index);
        assertThatThrownBy(() -> stub.getProduct(request))
            .hasMessageStartingWith("DEADLINE_EXCEEDED");
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "A cacheable method's deadline is at most the request timeout",
      withExceptions = AssertionError.class)
  void keepsDeadlineAboveRequestTimeout(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, "catalog", "5s")) {
      var _ =
          CatalogGrpc.newFutureStub(cluster.connect(cluster.catalogAddress))
              .withDeadlineAfter(1, TimeUnit.HOURS)
              .getProduct(createRequest("wait/"));
      assertThat(cluster.catalog.waitingCalls.take().getDeadline().timeRemaining(TimeUnit.SECONDS))
          .isGreaterThan(5);
    }
  }
}
