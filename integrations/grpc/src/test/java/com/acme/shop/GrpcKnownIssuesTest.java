package com.acme.shop;

import static com.acme.shop.ScriptedCatalog.createRequest;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of gRPC methods; see docs/known-issues.md. */
@Timeout(180)
class GrpcKnownIssuesTest {
  /** The instance's own timeout overtakes about half of the responses, so it makes 30 calls. */
  @Test
  @ExpectedToFail(
      value = "A response that the method sends after its deadline is returned",
      withExceptions = AssertionError.class)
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
}
