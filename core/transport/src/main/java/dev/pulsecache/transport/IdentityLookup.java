package dev.pulsecache.transport;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the reported identity of a {@link Deployment} from the handshakes of two replicas of
 * shard 0. While fewer answer, the last identity stays in use. Event loop only.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed probe is a missing answer.
public final class IdentityLookup {
  /** An identity is reused for this long, so that many links share one lookup. */
  private static final long REUSE_DURATION_NS = 500_000_000;

  /** After this time, a lookup returns the best identity that it has. */
  private static final long FALLBACK_DELAY_NS = 500_000_000;

  private final IoLoop loop;
  private final ChannelFactory channelFactory;
  private @Nullable Round round;
  private @Nullable DeploymentIdentity lastIdentity;

  public IdentityLookup(IoLoop loop, ChannelFactory channelFactory) {
    this.loop = loop;
    this.channelFactory = channelFactory;
  }

  /** Returns a future that completes on the loop, and fails if no two replicas ever answered. */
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
    private boolean acceptsFallback;
    private boolean hasAgreement;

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
      loop.schedule(this::acceptFallback, FALLBACK_DELAY_NS);
      CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
          .whenComplete(
              (_, _) -> {
                acceptFallback();
                identity.completeExceptionally(
                    new IOException("no two replicas of shard 0 answer with the same store id"));
              });
    }

    /**
     * Two replicas that give the third the same address are of one deployment. Others with one
     * store id are a fallback: they may have proxies between them, or one may run on copied disks.
     */
    private void addAnswer(Handshake answer) {
      for (Handshake other : answers) {
        if (!hasAgreement && answer.storeId() == other.storeId()) {
          lastIdentity =
              new DeploymentIdentity(
                  answer.storeId(),
                  Stream.of(answer, other)
                      .flatMap(replica -> replica.shardPeers().stream())
                      .distinct()
                      .toList());
          hasAgreement = !Collections.disjoint(answer.shardPeers(), other.shardPeers());
          if (acceptsFallback || hasAgreement) {
            identity.complete(lastIdentity);
          }
        }
      }
      answers.add(answer);
    }

    private void acceptFallback() {
      acceptsFallback = true;
      if (lastIdentity != null) {
        identity.complete(lastIdentity);
      }
    }
  }
}
