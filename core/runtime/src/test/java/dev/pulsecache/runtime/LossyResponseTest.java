package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import java.time.DayOfWeek;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LossyResponseTest {
  record Detail(Object value) {}

  private static final ReadEndpoint<Integer, Detail> DETAIL =
      ReadEndpoint.of("leaf.get_detail", Integer.class, Detail.class);

  @AutoClose private final TestCluster cluster = new TestCluster();

  @Test
  void onlyJavaCallerRefusesResponseThatWouldNotReadBack() {
    cluster.addRead(DETAIL, (_, key) -> new Detail(key == 0 ? DayOfWeek.MONDAY : "text"));
    cluster.addRead(FRONT, (context, key) -> context.call(DETAIL, key).value().hashCode());
    cluster.start("front-0", "leaf-0");

    Outcome outcome = cluster.invoke(DETAIL, 0).join();

    assertThat(outcome.status()).isEqualTo(Status.OK);
    assertThat(new String(outcome.body(), UTF_8).strip()).isEqualTo("{\"value\":\"MONDAY\"}");
    assertThat(cluster.getStatus(FRONT, 0)).isEqualTo(Status.FAILED);
    assertThat(cluster.getStatus(FRONT, 1)).isEqualTo(Status.OK);
  }
}
