package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.runtime.integration.MemberProvider.Listener;
import dev.pulsecache.runtime.integration.MemberProvider.Member;
import dev.pulsecache.runtime.integration.MemberProvider.State;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a node does with the lists of a provider that knows ids, zones and readiness. */
class DiscoveryTest {
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final Map<String, Listener> listeners = new ConcurrentHashMap<>();
  private int nextKey;

  @BeforeEach
  void startInstances() {
    cluster.useKubernetes(
        (service, _, listener) -> {
          listeners.put(service, listener);
          return () -> {};
        });
    cluster.addRead(FRONT, (context, key) -> context.call(LEAF, key));
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.start("front-0", "leaf-0", "leaf-1");
    cluster.addInstances("front-1");
    listeners.remove("leaf"); // The instances of leaf watch it too.
  }

  @Test
  void instanceIsReadyOnlyAfterTheFirstListOfItsService() {
    listeners.get("front").handleFailure(new IOException("injected"));
    awaitLoop();
    assertThat(cluster.getNode("front-0").isReady()).isFalse();

    publishMembers("front");

    assertThat(cluster.getNode("front-0").isReady()).isTrue();
  }

  @Test
  void callsStayInTheZoneThatTheOwnServiceReports() {
    publishMembers(
        "front",
        createMember("front-0", "west", State.READY),
        createMember("front-1", "east", State.READY));
    publishFirstLeaves(
        createMember("leaf-0", "east", State.READY), createMember("leaf-1", "west", State.READY));

    readNewKeys();

    assertThat(cluster.getRunCount("leaf-0", LEAF)).isZero();
  }

  @Test
  void memberGetsCallsFromItsFirstReadinessUntilItsRemoval() {
    publishFirstLeaves(
        createMember("leaf-0", "east", State.READY), createMember("leaf-1", "east", State.UNREADY));
    readNewKeys();
    assertThat(cluster.getRunCount("leaf-1", LEAF)).isZero();

    publishMembers(
        "leaf",
        createMember("leaf-0", "east", State.UNREADY),
        createMember("leaf-1", "east", State.READY));
    waitUntil(
        () -> {
          readNewKeys();
          return cluster.getRunCount("leaf-1", LEAF) > 0;
        });

    long previousRunCount = cluster.getRunCount("leaf-0", LEAF);
    readNewKeys();
    assertThat(cluster.getRunCount("leaf-0", LEAF)).isGreaterThan(previousRunCount);
  }

  @Test
  void unreadyMembersGetCallsIfNoneIsReady() {
    publishFirstLeaves(createMember("leaf-0", "east", State.UNREADY));

    readNewKeys();
  }

  @Test
  void failureAndEmptyListKeepHealthyMembers() {
    publishFirstLeaves(createMember("leaf-0", "east", State.READY));

    listeners.get("leaf").handleFailure(new IOException("injected"));
    awaitLoop();
    readNewKeys();

    publishMembers("leaf");
    readNewKeys();
  }

  @Test
  void onlyTheOwnTerminationEvictsCallers() {
    ServiceNode node = cluster.getNode("front-0");
    node.cordonWhileTerminating();
    publishMembers(
        "front",
        createMember("front-0", "west", State.UNREADY),
        createMember("front-1", "east", State.TERMINATING));
    assertThat(node.isTerminating()).isFalse();

    publishMembers("front", createMember("front-0", "west", State.TERMINATING));

    waitUntil(() -> node.getCordon().getStage() == Cordon.Stage.EMPTY);
  }

  @Test
  void servesOnceItReplacesItsTerminatingPredecessor() {
    ServiceNode node = cluster.getNode("front-0");
    publishMembers("front", new Member("front-0", "127.9.9.9", "west", State.TERMINATING));
    node.cordonWhileTerminating();
    waitUntil(() -> node.getCordon().getStage() == Cordon.Stage.EMPTY);

    publishMembers("front", createMember("front-0", "west", State.UNREADY));

    waitUntil(() -> node.getCordon().getStage() == Cordon.Stage.SERVING);
  }

  @Test
  void terminationAndZoneDrainDoNotUndoEachOther() throws IOException {
    Cordon cordon = cluster.getNode("front-0").getCordon();
    cordon.applyTermination(() -> true);
    cordon.resumeServing();
    assertThat(cordon.getStage()).isIn(Cordon.Stage.MIGRATING, Cordon.Stage.EMPTY);

    cordon.evictCallers();
    cordon.applyTermination(() -> false);
    assertThat(cordon.getStage()).isIn(Cordon.Stage.MIGRATING, Cordon.Stage.EMPTY);

    cordon.resumeServing();
    assertThat(cordon.getStage()).isEqualTo(Cordon.Stage.SERVING);
  }

  private Member createMember(String id, String zone, State state) {
    return new Member(id, cluster.getHost(id), zone, state);
  }

  /** The first call starts the watch, and waits for its list. */
  private void publishFirstLeaves(Member... members) {
    var response = cluster.invoke(FRONT, -1);
    waitUntil(() -> listeners.containsKey("leaf"));
    publishMembers("leaf", members);
    assertThat(TestCluster.decodeResponse(FRONT, response)).isEqualTo(-1);
  }

  private void publishMembers(String service, Member... members) {
    listeners.get(service).handleMembers(List.of(members));
    awaitLoop();
  }

  private void awaitLoop() {
    cluster.getLoop("front-0").submit(() -> true).join();
  }

  private void readNewKeys() {
    for (int endKey = nextKey + 50; nextKey < endKey; nextKey++) {
      assertThat(cluster.call(FRONT, nextKey)).isEqualTo(nextKey);
    }
  }
}
