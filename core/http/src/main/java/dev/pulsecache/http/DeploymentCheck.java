package dev.pulsecache.http;

import dev.pulsecache.config.DeploymentId;
import dev.pulsecache.config.StateDirectoryId;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.Deployment;
import dev.pulsecache.transport.DeploymentIdentity;
import dev.pulsecache.transport.IdentityLookup;
import dev.pulsecache.transport.IoLoop;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Refuses an admin request that an {@link AdminClient} meant for another {@link Deployment}. A
 * request without its headers, as from curl or a probe, names no deployment and is accepted.
 * Thread-safe; blocks, so it must not be called on the loop.
 */
final class DeploymentCheck {
  static final String CLUSTER_HEADER = "Pulse-Cluster";
  static final String STATE_DIRECTORY_HEADER = "Pulse-State-Directory";
  static final String LISTED_IDENTITY_HEADER = "Pulse-Listed-Store";
  static final String REPORTED_IDENTITY_HEADER = "Pulse-Reported-Store";

  /** Answers with the reported identity of the process. */
  static final String IDENTITY_PATH = "/deployment";

  /** Asks the client to repeat the request with its reported identity. */
  static final int IDENTITY_REQUIRED_STATUS = 428;

  private static final int MISDIRECTED_STATUS = 421;

  private final IoLoop loop;
  private final String stateDirectoryId;
  private final Deployment deployment;
  private final IdentityLookup lookup;

  DeploymentCheck(IoLoop loop, ChannelFactory linkFactory) {
    this.loop = loop;
    this.stateDirectoryId = linkFactory.getStateDirectoryId();
    this.deployment = linkFactory.getDeployment();
    this.lookup = new IdentityLookup(loop, linkFactory);
  }

  static String formatHeader(DeploymentIdentity identity) {
    return String.join(",", identity.replicas());
  }

  private static DeploymentIdentity parseHeader(String value) {
    return new DeploymentIdentity(List.of(value.split(",", -1)));
  }

  void checkRequest(HttpHeaders headers) {
    String clientDirectoryId = headers.get(STATE_DIRECTORY_HEADER, "");
    if (!StateDirectoryId.areCompatible(stateDirectoryId, clientDirectoryId)) {
      throw new ProblemException(
          MISDIRECTED_STATUS,
          "This process belongs to another state directory or has another "
              + DeploymentId.VARIABLE);
    }
    if (!stateDirectoryId.isEmpty() && !clientDirectoryId.isEmpty()) {
      return;
    }
    String clusterName = deployment.getClusterName();
    if (!clusterName.isEmpty() && !headers.get(CLUSTER_HEADER, clusterName).equals(clusterName)) {
      throw new ProblemException(
          MISDIRECTED_STATUS, "This process belongs to the cluster " + clusterName);
    }
    String clientListed = headers.get(LISTED_IDENTITY_HEADER);
    if (clientListed == null) {
      return; // Before the lookup, so that probes and scrapes cause none.
    }
    DeploymentIdentity listed = deployment.findListedIdentity();
    if (listed == null || listed.matches(parseHeader(clientListed))) {
      return;
    }
    String clientReported = headers.get(REPORTED_IDENTITY_HEADER);
    if (clientReported == null) {
      throw new ProblemException(
          IDENTITY_REQUIRED_STATUS,
          "This process lists other store addresses, and no majority of the replicas of shard 0 has confirmed that they are the same store");
    }
    DeploymentIdentity reported = fetchIdentity();
    if (!reported.matches(parseHeader(clientReported))) {
      throw new ProblemException(
          MISDIRECTED_STATUS, "This process belongs to another deployment, with " + reported);
    }
  }

  DeploymentIdentity fetchIdentity() {
    try {
      return CompletableFuture.completedFuture(lookup)
          .thenComposeAsync(IdentityLookup::fetchIdentity, loop)
          .join();
    } catch (CompletionException e) {
      throw new ProblemException(
          503, "This process cannot identify its deployment: " + e.getMessage());
    }
  }
}
