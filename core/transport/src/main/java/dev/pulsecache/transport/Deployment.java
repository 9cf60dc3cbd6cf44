package dev.pulsecache.transport;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.DeploymentId;
import dev.pulsecache.protocol.ClusterVersion;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This process's knowledge of its deployment. Two processes belong to one deployment if they use
 * one store, which either of two {@link DeploymentIdentity identities} proves:
 *
 * <ul>
 *   <li>The <i>listed</i> one has the addresses of shard 0 in this process's cluster file. It needs
 *       no answer from the store, and matches unless proxies or address translation are in between.
 *   <li>The <i>reported</i> one has each replica's own answer: its store id, and a digest of the
 *       addresses in its cluster file. It is looked up only for a peer whose listed identity does
 *       not match. The digest distinguishes a store from a copy of its disks, which has the same
 *       id.
 * </ul>
 *
 * <p>Two private networks may have the same addresses, so {@link StoreIdExchange} can refute either
 * proof.
 *
 * <p>Thread-safe.
 */
public final class Deployment {
  /** Loopback addresses are equal only within one network namespace of one running kernel. */
  private static final String NETWORK_NAMESPACE = readNetworkNamespace();

  private volatile ReplicaAddresses replicas = new ReplicaAddresses(Map.of());
  private volatile String clusterName = "";
  private volatile boolean requiresId;

  /** Applies the replica addresses of a new or changed cluster file. */
  public void updateConfig(ClusterConfig config) {
    ReplicaAddresses newReplicas = ReplicaAddresses.ofFirstShard(config);
    var _ = newReplicas.refreshNames();
    clusterName = config.name();
    replicas = newReplicas;
    requiresId = !config.stateDirectoryId().isEmpty() && DeploymentId.isRequired(config);
  }

  /**
   * Returns whether {@code callee} would have a {@link DeploymentId} in this deployment, but has
   * none.
   */
  boolean lacksRequiredId(Handshake callee) {
    return requiresId
        && callee.stateDirectoryId().isEmpty()
        && callee.wireVersion() >= ClusterVersion.V3.getWireVersion();
  }

  /** Returns an empty string if there is no cluster file. */
  public String getClusterName() {
    return clusterName;
  }

  /** Returns null if the cluster has no store. Omits the names that are not resolved yet. */
  public @Nullable DeploymentIdentity findListedIdentity() {
    ReplicaAddresses current = replicas;
    return current.getAddressesById().isEmpty()
        ? null
        : new DeploymentIdentity(current.formatAddresses(Deployment::formatHost));
  }

  /** Completes when the latest lookups of the replicas' names have ended. */
  public CompletableFuture<?> awaitNames() {
    return replicas.refreshNames();
  }

  ReplicaAddresses getReplicas() {
    return replicas;
  }

  private static String formatHost(InetAddress host) {
    boolean isLocal = host.isLoopbackAddress() || host.isAnyLocalAddress();
    return NetUtil.toAddressString(host) + (isLocal ? "%" + NETWORK_NAMESPACE : "");
  }

  private static String readNetworkNamespace() {
    try {
      return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst()
          + "/"
          + Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
