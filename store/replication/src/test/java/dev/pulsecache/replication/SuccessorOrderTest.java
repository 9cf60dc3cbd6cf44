package dev.pulsecache.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The zone of the leader a and its follower b fails, and the other three have equal logs. */
class SuccessorOrderTest {
  private TestGroup group;

  @BeforeEach
  void startGroup(@TempDir Path directory) throws IOException {
    group = new TestGroup(directory, "a", "b", "c", "d", "e");
    group.leaderTimeout = Duration.ofMillis(1800);
    group.startAll();
    group.makeLeader("a");
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  @ParameterizedTest
  @CsvSource({"abcde, c, true", "adceb, d, false", "edcba, e, true"})
  void firstSurvivorInTheMemberOrderSucceeds(String order, String expectedId, boolean isCrash) {
    List<Member> members =
        group.getMembers().stream()
            .sorted(Comparator.comparingInt(member -> order.indexOf(member.id())))
            .toList();
    group.getReplicas().forEach(replica -> replica.log.updateMembers(members));

    assertThat(failLeaderZone(isCrash)).isEqualTo(expectedId);
  }

  @Test
  void replicaThatRefusesATransferComesLast() {
    group
        .getReplica("c")
        .callLog(
            log -> {
              log.setTransferRefused(true);
              return completedFuture(true);
            })
        .join();

    assertThat(failLeaderZone(/* isCrash= */ false)).isEqualTo("d");
  }

  /** Returns the id of the next leader. */
  private String failLeaderZone(boolean isCrash) {
    group.writeValues("first");
    group.waitForValues("first");
    for (String id : List.of("b", "a")) {
      if (isCrash) {
        group.stopReplica(id);
      } else {
        group.getReplica(id).pause();
        group.isolateReplica(id);
      }
    }
    return group.waitForLeader().id;
  }
}
