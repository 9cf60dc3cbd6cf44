package dev.pulsecache.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.replication.LogPosition;
import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.TestGroup;
import dev.pulsecache.replication.disk.PeerIndexes;
import dev.pulsecache.replication.disk.StartIds;
import dev.pulsecache.replication.network.PeerNetwork;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The votes of the real replica b, between scripted peers. */
class VotingTest {
  private static final long RETRY_INTERVAL_NS = 10_000_000;

  private final IoLoop loop = new EpollLoop("peers");
  private TestGroup group;
  private ScriptedPeer peerA;
  private ScriptedPeer peerC;

  @TempDir Path directory;

  private void startPeers(String... memberIds) throws IOException {
    group = new TestGroup(directory, memberIds);
    peerA = new ScriptedPeer(group.getSettings("a"));
    peerC = new ScriptedPeer(group.getSettings("c"));
  }

  @AfterEach
  void stopPeers() {
    group.close();
    loop.close();
  }

  @Test
  void doesNotVoteTwiceInATermAfterLosingItsDisk() throws IOException {
    startPeers("a", "b", "c");
    group.startReplica("b");
    assertThat(peerA.requestVote(4)).succeedsWithin(TestGroup.TIMEOUT);
    assertThat(peerA.requestVote(5)).succeedsWithin(TestGroup.TIMEOUT).isEqualTo(true);

    group.stopReplica("b");
    group.eraseDisk("b");
    group.startReplica("b");

    assertThat(peerC.requestVote(5)).succeedsWithin(TestGroup.TIMEOUT).isEqualTo(false);
    assertThat(peerC.requestVote(6)).succeedsWithin(TestGroup.TIMEOUT).isEqualTo(true);
  }

  @Test
  void votesOnlyForTheMostAdvancedLogUntilItHasCaughtUp() throws IOException {
    startPeers("a", "b", "c");
    peerA.lastEntry = new LogPosition(5, 10);
    peerC.lastEntry = new LogPosition(5, 9);
    group.startReplica("b");

    // A response shows that b has collected the statuses. It never votes in their highest term.
    assertThat(peerA.requestVote(6)).succeedsWithin(TestGroup.TIMEOUT);

    assertThat(peerA.requestVote(7)).succeedsWithin(TestGroup.TIMEOUT).isEqualTo(true);
    CompletableFuture<Boolean> vote = peerC.requestVote(8);
    assertThat(vote).failsWithin(Duration.ofMillis(500));

    // Entry 10 was never synced, and disappears when its holder restarts.
    peerA.lastEntry = new LogPosition(5, 9);
    assertThat(vote).succeedsWithin(TestGroup.TIMEOUT).isEqualTo(true);
  }

  @Test
  void adoptsTheTermOfAPeerThatRefusesItsPreVote() throws IOException {
    startPeers("a", "b", "c");
    peerA.preVoteRefusalTerm = 9;
    group.startReplica("b");

    TestGroup.waitUntil(() -> peerA.lastPreVoteTerm == 10);
  }

  @Test
  void reportsItsCreationToARetryBeforeItHasCaughtUp() throws IOException {
    startPeers("a", "b", "c");
    peerA.isEmpty = true;
    peerC.isEmpty = true;
    var replica = group.startReplica("b");
    TestGroup.waitUntil(() -> peerA.hasReceivedStartId);
    replica.withdrawCreation();
    for (ScriptedPeer peer : List.of(peerA, peerC)) {
      peer.lastEntry = new LogPosition(1, 1);
      peer.isEmpty = false;
    }
    assertThat(peerA.requestVote(2)).succeedsWithin(TestGroup.TIMEOUT);

    assertThat(replica.retryCreation()).succeedsWithin(TestGroup.TIMEOUT).isEqualTo(true);
    assertThat(replica.retryCreation()).succeedsWithin(TestGroup.TIMEOUT).isEqualTo(false);
  }

  /** The successor of a may vote again in that term, and c is the only one that knows of it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAVoteOnlyIfNoOtherVoterKnowsThatItsSenderHasRestarted(boolean isRestarted)
      throws IOException {
    startPeers("a", "b", "c", "d", "e");
    var peerD = new ScriptedPeer(group.getSettings("d"));
    List.of(peerA, peerC, peerD).forEach(peer -> peer.grantsPreVotes = true);
    var electionCount = new AtomicInteger();
    peerA.voteRequestListener =
        term -> {
          electionCount.incrementAndGet();
          peerA.grantVote(term);
          loop.schedule(
              () -> {
                if (isRestarted) {
                  peerC.startIds = peerC.startIds.withPeerId("a", new UUID(Long.MAX_VALUE, 0));
                  peerC.sendStatus(/* round= */ 0);
                }
                peerC.grantVote(term);
              },
              RETRY_INTERVAL_NS);
        };

    group.startReplica("b");

    TestGroup.waitUntil(() -> peerC.hasLeader || (isRestarted && electionCount.get() > 2));
    assertThat(peerC.hasLeader).isEqualTo(!isRestarted);
  }

  /** A follower with a snapshot of another history acknowledges that snapshot's index. */
  @Test
  void countsNoAcknowledgementBeyondItsLog() throws IOException {
    startPeers("a", "b", "c");
    peerA.grantsPreVotes = true;
    peerA.voteRequestListener = peerA::grantVote;
    var commitIndexes = new CopyOnWriteArrayList<Long>();
    peerA.appendListener =
        request -> {
          commitIndexes.add(request.getCommitIndex());
          peerA.sendRaftMessage(
              RaftModels.FACTORY
                  .createAppendEntriesSuccessResponseBuilder()
                  .setTerm(request.getTerm())
                  .setLastLogIndex(1000)
                  .setFlowControlSequenceNumber(request.getFlowControlSequenceNumber())
                  .build());
        };

    group.startReplica("b");

    TestGroup.waitUntil(() -> commitIndexes.size() > 5);
    assertThat(commitIndexes).containsOnly(0L);
  }

  private final class ScriptedPeer implements PeerNetwork.Listener {
    private final ReplicaSettings settings;
    private final PeerNetwork network;
    private final Map<Integer, CompletableFuture<Boolean>> votes = new ConcurrentHashMap<>();
    private StartIds startIds = new StartIds(List.of(UUID.randomUUID()), Map.of());
    private long recoveryEpoch;
    private volatile boolean isEmpty;
    private volatile boolean hasReceivedStartId;
    private volatile boolean grantsPreVotes;
    private volatile boolean hasLeader;
    private volatile IntConsumer voteRequestListener = _ -> {};
    private volatile Consumer<AppendEntriesRequest> appendListener = _ -> {};
    private volatile int term;
    private volatile int preVoteRefusalTerm;
    private volatile int lastPreVoteTerm;
    private volatile LogPosition lastEntry = new LogPosition(0, 0);

    ScriptedPeer(ReplicaSettings settings) throws IOException {
      this.settings = settings;
      network = new PeerNetwork(settings, loop, ChannelFactory.LOOPBACK, this);
      network.listen();
      loop.scheduleWithFixedDelay(this::sendRequests, RETRY_INTERVAL_NS);
    }

    CompletableFuture<Boolean> requestVote(int newTerm) {
      var vote = new CompletableFuture<Boolean>();
      votes.put(newTerm, vote);
      term = newTerm;
      return vote;
    }

    @Override
    public void onConnected(String peerId) {}

    @Override
    public void onPartialMessage(String peerId) {}

    @Override
    public void onDisconnected(String peerId) {}

    @Override
    public void onMessage(String peerId, ByteBuf input) {
      PeerMessage message =
          new MessageCodec(
                  settings.groupId(), new RaftModels(settings.localId(), settings::getMemberIds))
              .decodeMessage(peerId, input);
      if (message instanceof PeerMessage.StatusRequest(long round, ReplicaStatus sender)) {
        UUID startId = sender.registration().getStartId();
        hasReceivedStartId = startId != null;
        recoveryEpoch = Math.max(recoveryEpoch, sender.recoveryEpoch());
        if (startId != null && !isEmpty) {
          startIds = startIds.withPeerId(peerId, startId);
        }
        sendStatus(round);
      } else if (message instanceof PeerMessage.Raft(_, _, VoteRequest request, _)) {
        voteRequestListener.accept(request.getTerm());
      } else if (message instanceof PeerMessage.Raft(_, _, AppendEntriesRequest request, _)) {
        appendListener.accept(request);
        hasLeader = true;
      } else if (message instanceof PeerMessage.Raft(_, _, VoteResponse response, _)) {
        votes.get(response.getTerm()).complete(response.isGranted());
      } else if (message instanceof PeerMessage.Raft(_, _, PreVoteRequest request, _)) {
        lastPreVoteTerm = request.getTerm();
        if (grantsPreVotes || request.getTerm() < preVoteRefusalTerm) {
          sendRaftMessage(
              RaftModels.FACTORY
                  .createPreVoteResponseBuilder()
                  .setTerm(Math.max(request.getTerm(), preVoteRefusalTerm))
                  .setGranted(grantsPreVotes)
                  .build());
        }
      }
    }

    private void sendStatus(long round) {
      sendMessage(
          new PeerMessage.StatusResponse(
              round,
              new ReplicaStatus(
                  term,
                  lastEntry,
                  !isEmpty,
                  false,
                  !isEmpty,
                  recoveryEpoch,
                  network.formatMembers(),
                  new IncarnationHandshake.State(
                      settings.localId(),
                      IncarnationHandshake.Phase.REGISTERED,
                      startIds,
                      /* joinedId= */ null),
                  ReplicaStatus.Creation.REFUSED,
                  LogTail.EMPTY,
                  PeerIndexes.EMPTY,
                  /* proven= */ true,
                  /* growing= */ false,
                  /* acceptsLoss= */ false,
                  /* committedIndex= */ 0,
                  /* original= */ false,
                  /* lostStartNumber= */ 0)));
    }

    private void grantVote(int candidateTerm) {
      sendRaftMessage(
          RaftModels.FACTORY
              .createVoteResponseBuilder()
              .setTerm(candidateTerm)
              .setGranted(true)
              .build());
    }

    private void sendRaftMessage(RaftMessage message) {
      sendMessage(
          new PeerMessage.Raft(lastEntry.index(), new byte[0], message, /* silenceNs= */ 0));
    }

    private void sendRequests() {
      network.connectPeers();
      if (term > 0 && !votes.get(term).isDone()) {
        VoteRequest request =
            RaftModels.FACTORY
                .createVoteRequestBuilder()
                .setTerm(term)
                .setLastLogTerm(lastEntry.term())
                .setLastLogIndex(lastEntry.index())
                .build();
        sendRaftMessage(request);
      }
    }

    private void sendMessage(PeerMessage message) {
      network.sendMessage("b", output -> MessageCodec.encodeMessage(message, output));
    }
  }
}
