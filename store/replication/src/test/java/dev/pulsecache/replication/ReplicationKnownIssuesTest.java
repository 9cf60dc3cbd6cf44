package dev.pulsecache.replication;

import static org.assertj.core.api.Assertions.assertThat;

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
}
