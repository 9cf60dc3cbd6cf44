package dev.pulsecache.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReplicationKnownIssuesTest extends GroupTestBase {
  @Test
  @ExpectedToFail(
      value = "With one replica down, the restart of a second stops the shard",
      withExceptions = AssertionError.class)
  void restartedReplicaRejoinsWhileAPeerIsDown() throws IOException {
    group.startAll();
    group.makeLeader("a");
    group.stopReplica("c");
    group.stopReplica("b");

    group.startReplica("b");

    assertThat(group.getReplica("a").proposeValue("value")).succeedsWithin(Duration.ofSeconds(3));
  }

  @Test
  @ExpectedToFail(
      value = "A replica with TLS refuses peers without it, so a rolling change stops the shard",
      withExceptions = AssertionError.class)
  void shardServesDuringARollingChangeToTls() throws Exception {
    group.startAll();
    group.makeLeader("a");
    group.enableTls();

    for (String id : group.getIdsExcept("a")) {
      group.stopReplica(id);
      group.startReplica(id);
      assertThatCode(
              () -> await().atMost(Duration.ofSeconds(3)).until(group.getReplica(id).log::isReady))
          .doesNotThrowAnyException();
    }
  }
}
