package dev.pulsecache.http;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.transport.Deployment;
import dev.pulsecache.transport.DeploymentIdentity;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The client's end of {@link DeploymentCheck}. Thread-safe. */
final class DeploymentHeaders {
  private static final long REUSE_DURATION_NS = 1_000_000_000;

  private volatile ClusterConfig config;
  private final Deployment deployment = new Deployment();
  private final Function<Address, CompletableFuture<DeploymentIdentity>> identityQuery;
  private volatile @Nullable DeploymentIdentity lastIdentity;

  @GuardedBy("this")
  private @Nullable CompletableFuture<?> lookup;

  @GuardedBy("this")
  private long lookupStartNs;

  /** {@code identityQuery} asks an admin address for {@link DeploymentCheck#IDENTITY_PATH}. */
  DeploymentHeaders(
      ClusterConfig config,
      Function<Address, CompletableFuture<DeploymentIdentity>> identityQuery) {
    this.config = config;
    this.identityQuery = identityQuery;
    deployment.updateConfig(config);
  }

  void updateConfig(ClusterConfig newConfig) {
    config = newConfig;
    deployment.updateConfig(newConfig);
  }

  HttpRequest.Builder addNames(HttpRequest.Builder request) {
    return request
        .setHeader(DeploymentCheck.CLUSTER_HEADER, config.name())
        .setHeader(DeploymentCheck.STATE_DIRECTORY_HEADER, config.stateDirectoryId());
  }

  HttpRequest.Builder addListedIdentity(HttpRequest.Builder request) {
    return addIdentity(
        addNames(request), DeploymentCheck.LISTED_IDENTITY_HEADER, deployment.findListedIdentity());
  }

  /**
   * Adds both identities. If the replicas never answered, the listed one may still match, because
   * its names are resolved by now.
   */
  CompletableFuture<HttpRequest.Builder> addReportedIdentity(HttpRequest.Builder request) {
    return refreshIdentity()
        .thenApply(
            _ ->
                addIdentity(
                    addListedIdentity(request),
                    DeploymentCheck.REPORTED_IDENTITY_HEADER,
                    lastIdentity));
  }

  private static HttpRequest.Builder addIdentity(
      HttpRequest.Builder request, String header, @Nullable DeploymentIdentity identity) {
    return identity == null
        ? request
        : request.setHeader(header, DeploymentCheck.formatHeader(identity));
  }

  private synchronized CompletableFuture<?> refreshIdentity() {
    if (lookup == null
        || (lookup.isDone() && System.nanoTime() - lookupStartNs > REUSE_DURATION_NS)) {
      lookupStartNs = System.nanoTime();
      lookup = queryReplicas();
    }
    return lookup;
  }

  /** Completes when a majority of shard 0 agrees, or all have failed to. Never fails. */
  private CompletableFuture<?> queryReplicas() {
    var agreement = new CompletableFuture<DeploymentIdentity>();
    List<DeploymentIdentity> answers = new ArrayList<>();
    List<CompletableFuture<?>> steps = new ArrayList<>(List.of(deployment.awaitNames()));
    var replicas = config.store().shards().getFirst().replicas();
    for (var replica : replicas) {
      steps.add(
          identityQuery
              .apply(replica.adminAddress())
              .thenAccept(
                  answer -> {
                    synchronized (answers) {
                      if (answers.stream().filter(answer::matches).count() >= replicas.size() / 2) {
                        lastIdentity = answer;
                        agreement.complete(answer);
                      }
                      answers.add(answer);
                    }
                  }));
    }
    return CompletableFuture.anyOf(
            agreement, CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new)))
        .exceptionally(_ -> null);
  }
}
