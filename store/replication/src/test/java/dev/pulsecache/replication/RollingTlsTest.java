package dev.pulsecache.replication;

import static dev.pulsecache.config.TlsConfig.Mode.ALLOW;
import static dev.pulsecache.config.TlsConfig.Mode.PREFER;
import static dev.pulsecache.config.TlsConfig.Mode.REQUIRE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.TlsConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollingTlsTest extends GroupTestBase {
  @Test
  void shardServesDuringARollingChangeToTls() throws Exception {
    group.startAll();
    List<String> values = new ArrayList<>();
    for (TlsConfig.Mode mode : Arrays.asList(ALLOW, PREFER, REQUIRE, PREFER, ALLOW, null)) {
      group.setTlsMode(mode);
      for (String id : List.of("b", "c", "a")) {
        group.makeLeader(id.equals("a") ? "b" : "a");
        group.stopReplica(id);
        group.startReplica(id);
        await().atMost(Duration.ofSeconds(3)).until(group.getReplica(id).log::isReady);
        values.add(mode + " " + id);
        group.writeValues(values.getLast());
      }
    }
    assertThat(group.waitForLeader().stateMachine.getValues()).isEqualTo(values);
  }
}
