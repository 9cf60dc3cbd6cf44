package dev.pulsecache.transport;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the reported identity of a {@link Deployment} from the handshakes of a majority of the
 * replicas of shard 0. While fewer answer, the last identity stays in use. Event loop only.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed probe is a missing answer.
public final class IdentityLookup {
  /** An identity is reused for this long, so that many links share one lookup. */
  private static final long REUSE_DURATION_NS = 500_000_000;

  /** After this time, a lookup no longer waits for all replicas. */
  private static final long FALLBACK_DELAY_NS = 500_000_000;

  private final IoLoop loop;
  private final ChannelFactory channelFactory;
  private @Nullable Round round;
  private @Nullable DeploymentIdentity lastIdentity;

  public IdentityLookup(IoLoop loop, ChannelFactory channelFactory) {
    this.loop = loop;
    this.channelFactory = channelFactory;
  }

  /** Returns a future that completes on the loop, and fails if no majority has ever answered. */
  public CompletableFuture<DeploymentIdentity> fetchIdentity() {
    if (round == null || !round.isReusable()) {
      round = new Round();
      round.sendProbes();
    }
    return round.identity;
  }

  /** Returns the store id in that identity. The future fails unless two replicas agree on one. */
  CompletableFuture<Long> fetchStoreId() {
    return fetchIdentity()
        .thenApply(
            identity -> {
              List<Long> ids =
                  identity.replicas().stream().map(IdentityLookup::parseStoreId).toList();
              return ids.stream()
                  .filter(id -> Collections.frequency(ids, id) > Math.max(1, ids.size() / 2))
                  .findFirst()
                  .orElseThrow();
            });
  }

  private static long parseStoreId(String answer) {
    return Long.parseUnsignedLong(answer, answer.indexOf(' ') + 1, answer.lastIndexOf(' '), 16);
  }

  private final class Round {
    final CompletableFuture<DeploymentIdentity> identity = new CompletableFuture<>();
    private final List<String> answers = new ArrayList<>();
    private final long startNs = System.nanoTime();
    private final Deployment deployment = channelFactory.getDeployment();
    private final int replicaCount = deployment.getReplicas().getAddressesById().size();

    boolean isReusable() {
      return !identity.isDone()
          || (!identity.isCompletedExceptionally()
              && System.nanoTime() - startNs < REUSE_DURATION_NS);
    }

    void sendProbes() {
      List<CompletableFuture<?>> probes = new ArrayList<>();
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
      loop.schedule(this::completeIfKnown, FALLBACK_DELAY_NS);
      CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
          .whenComplete(
              (_, _) -> {
                completeIfKnown();
                identity.completeExceptionally(
                    new IOException("no majority of the replicas of shard 0 answers"));
              });
    }

    private void addAnswer(Handshake answer) {
      answers.add(formatAnswer(answer));
      if (lastIdentity != null && lastIdentity.matches(new DeploymentIdentity(answers))) {
        identity.complete(lastIdentity);
      } else if (System.nanoTime() - startNs >= FALLBACK_DELAY_NS) {
        completeIfKnown();
      }
    }

    private void completeIfKnown() {
      if (answers.size() > replicaCount / 2) {
        lastIdentity = new DeploymentIdentity(List.copyOf(answers));
      }
      if (lastIdentity != null) {
        identity.complete(lastIdentity);
      }
    }
  }

  /** The listed identity adds the network namespace, in case all peers are behind local proxies. */
  private static String formatAnswer(Handshake answer) {
    DeploymentIdentity listed = answer.deployment();
    List<String> addresses =
        Stream.concat(
                answer.shardPeers().stream(),
                listed == null ? Stream.empty() : listed.replicas().stream())
            .sorted()
            .toList();
    return "%s %016x %s"
        .formatted(
            answer.instanceId(),
            answer.storeId(),
            UUID.nameUUIDFromBytes(addresses.toString().getBytes(StandardCharsets.UTF_8)));
  }
}
