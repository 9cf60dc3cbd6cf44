package dev.pulsecache.transport;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the reported identity of a {@link Deployment} from the handshakes of two replicas of
 * shard 0. While fewer answer, the last identity stays in use. Event loop only.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed probe is a missing answer.
public final class IdentityLookup {
  /** An identity is reused for this long, so that many links share one lookup. */
  private static final long REUSE_DURATION_NS = 500_000_000;

  /** After this time, a lookup returns the last identity, if there is one. */
  private static final long FALLBACK_DELAY_NS = 500_000_000;

  private static final int REPLICA_COUNT = 3;

  private final IoLoop loop;
  private final ChannelFactory channelFactory;
  private @Nullable Round round;
  private @Nullable DeploymentIdentity lastIdentity;

  public IdentityLookup(IoLoop loop, ChannelFactory channelFactory) {
    this.loop = loop;
    this.channelFactory = channelFactory;
  }

  /** Returns a future that completes on the loop, and fails if no two replicas ever agreed. */
  public CompletableFuture<DeploymentIdentity> fetchIdentity() {
    if (round == null || !round.isReusable()) {
      round = new Round();
      round.sendProbes();
    }
    return round.identity;
  }

  private final class Round {
    final CompletableFuture<DeploymentIdentity> identity = new CompletableFuture<>();
    private final List<Handshake> answers = new ArrayList<>();
    private final long startNs = System.nanoTime();
    private boolean hasIdentity;

    boolean isReusable() {
      return !identity.isDone()
          || (!identity.isCompletedExceptionally()
              && System.nanoTime() - startNs < REUSE_DURATION_NS);
    }

    void sendProbes() {
      List<CompletableFuture<?>> probes = new ArrayList<>();
      Deployment deployment = channelFactory.getDeployment();
      for (var replica : deployment.getReplicas().getAddressesById().entrySet()) {
        probes.add(
            HandshakeProbe.fetchHandshake(
                    loop,
                    channelFactory,
                    replica.getValue(),
                    replica.getKey(),
                    LinkSettings.DEFAULT.connectTimeoutNs())
                .thenAccept(
                    answer -> {
                      if (answer.clusterName().equals(deployment.getClusterName())
                          && answer.instanceId().equals(replica.getKey())) {
                        addAnswer(answer);
                      }
                    }));
      }
      loop.schedule(this::reuseLastIdentity, FALLBACK_DELAY_NS);
      CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
          .whenComplete(
              (_, _) -> {
                reuseLastIdentity();
                identity.completeExceptionally(
                    new IOException(
                        "no two replicas of shard 0 answer with the same store id and addresses"));
              });
    }

    /**
     * Two replicas that give the third the same address are of one deployment. With proxies between
     * them, no two agree, and all three must answer: of two, one may run on copied disks.
     */
    private void addAnswer(Handshake answer) {
      answers.add(answer);
      List<Handshake> sameStore =
          answers.stream().filter(other -> other.storeId() == answer.storeId()).toList();
      for (Handshake other : sameStore.subList(0, sameStore.size() - 1)) {
        if (!Collections.disjoint(answer.shardPeers(), other.shardPeers())) {
          acceptAnswers(List.of(answer, other));
        }
      }
      if (sameStore.size() == REPLICA_COUNT) {
        acceptAnswers(sameStore);
      }
    }

    private void acceptAnswers(List<Handshake> replicas) {
      if (!hasIdentity) {
        hasIdentity = true;
        lastIdentity =
            new DeploymentIdentity(
                replicas.getFirst().storeId(),
                replicas.stream()
                    .flatMap(replica -> replica.shardPeers().stream())
                    .distinct()
                    .toList());
        identity.complete(lastIdentity);
      }
    }

    private void reuseLastIdentity() {
      if (lastIdentity != null) {
        identity.complete(lastIdentity);
      }
    }
  }
}
