package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The holder's side of R25. Its link closes at time 0, with 1,100 ms of its lease left. */
class LeaseExtensionTest {
  private static final CallKey VIEW = createKey("view");
  private static final CallKey SHARD = new CallKey("shard-0.get", new byte[0]);

  private final TestChain chain = new TestChain(LeaseSettings.DEFAULT, TestChain.LARGE);
  private ScriptedLink oldLeader;

  @BeforeEach
  void closeLinkOfCachedResult() {
    chain.service.setMinLapseEntryCount(1);
    oldLeader = connectToLeader(1);
    ReadSet readSet = chain.service.newReadSet();
    readSet.add(oldLeader.installEntry("price", 1, 0, "120"));
    Outcome view = chain.service.save(VIEW, Status.OK, new byte[1], readSet);
    chain.gatewayToService.upstream.respond(createRequest(VIEW), view);
    ReadSet gatewayReadSet = chain.gateway.newReadSet();
    gatewayReadSet.add(chain.gatewayToService.receiveResponse(VIEW));
    chain.gateway.save(VIEW, Status.OK, new byte[1], gatewayReadSet);
    oldLeader.link.onClosed();
  }

  @Test
  void resultsKeepHittingWhileTheReclaimTakesLongerThanALease() {
    ScriptedLink leader = connectToLeader(2);
    for (int elapsedMs = 0; elapsedMs < 2400; elapsedMs += 400) {
      answerRequest(leader, true, elapsedMs);
      chain.advanceMs(400);
      assertThat(chain.gateway.findResult(VIEW)).isNotNull();
      renewLease(leader);
    }
    assertThat(leader.output.frames).doesNotHaveAnyElementsOfTypes(Frame.Retire.class);

    leader.link.receive(new Frame.Reclaimed(new long[] {7}));
    chain.advanceMs(100);

    assertThat(chain.gateway.findResult(VIEW)).isNotNull();
    assertThat(leader.output.frames).hasAtLeastOneElementOfType(Frame.Retire.class);
  }

  @Test
  void lapsedLinkIsExtendedIfTheLogEndsBeforeItsDeadline() {
    chain.advanceMs(1500);
    assertThat(chain.gateway.findResult(VIEW)).isNull();

    answerRequest(connectToLeader(2), true, 410);

    assertThat(chain.gateway.findResult(VIEW)).isNotNull();
  }

  /** The silence of 402 ms reaches the deadline only if the two clocks have the same rate. */
  @Test
  void linkIsRetiredIfAWriteMayHaveFollowedItsDeadline() {
    chain.advanceMs(1500);
    ScriptedLink leader = connectToLeader(2);

    answerRequest(leader, true, 402);

    assertLapsedAndRetired(leader);
  }

  @Test
  void refusalExtendsNothing() {
    chain.advanceMs(1500);
    ScriptedLink leader = connectToLeader(2);

    answerRequest(leader, false, 1500);

    assertLapsedAndRetired(leader);
  }

  @Test
  void retiredLinkIsNotExtendedByALateAnswer() {
    chain.advanceMs(1500);
    ScriptedLink leader = connectToLeader(2);
    oldLeader.link.isRetired = true;

    answerRequest(leader, true, 1500);

    assertThat(chain.gateway.findResult(VIEW)).isNull();
  }

  @Test
  void leaderOfClusterVersion1IsNotAsked() {
    chain.advanceMs(1500);
    var leader = new ScriptedLink(chain.service, SHARD);
    leader.output.wireVersion = ClusterVersion.V1.getWireVersion();
    leader.position = new StorePosition(2, 0);

    renewLease(leader);

    assertThat(leader.output.frames).doesNotHaveAnyElementsOfTypes(Frame.Extend.class);
    assertLapsedAndRetired(leader);
  }

  private void assertLapsedAndRetired(ScriptedLink leader) {
    chain.advanceMs(40);
    assertThat(chain.gateway.findResult(VIEW)).isNull();
    assertThat(leader.output.frames).hasAtLeastOneElementOfType(Frame.Retire.class);
  }

  private void answerRequest(ScriptedLink leader, boolean isGranted, long silenceMs) {
    var request = new Frame.Extend(oldLeader.link.publicId, oldLeader.position);
    assertThat(leader.output.frames.remove(request)).isTrue();
    leader.link.receive(new Frame.Extended(isGranted, MILLISECONDS.toNanos(silenceMs)));
    chain.runUntilIdle();
  }

  private ScriptedLink connectToLeader(long termId) {
    var leader = new ScriptedLink(chain.service, SHARD);
    leader.position = new StorePosition(termId, 0);
    renewLease(leader);
    return leader;
  }

  private void renewLease(ScriptedLink leader) {
    leader.receiveLeaseOfDuration(1100, 1100);
    chain.runUntilIdle();
  }
}
