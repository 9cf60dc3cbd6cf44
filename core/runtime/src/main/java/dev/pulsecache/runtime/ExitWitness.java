package dev.pulsecache.runtime;

import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.manager.ExitRegistry;
import dev.pulsecache.protocol.manager.ExitTracker;
import dev.pulsecache.transport.FileExitRegistry;
import dev.pulsecache.transport.WitnessLinks;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a node take part in R24 of docs/internals/protocol.md: it asks the witnesses of its peers,
 * is a witness for the instances on its host, and names one of them as its own. Confined to the
 * event loop, except for {@link #start} and {@link #close}.
 */
public final class ExitWitness implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ExitWitness.class);

  private final ServiceNode node;
  private final InstanceConfig instance;
  private @Nullable FileExitRegistry fileRegistry;
  private boolean isWitnessSelected;
  private Frame.@Nullable Witness announcement;

  private ExitWitness(ServiceNode node, InstanceConfig instance) {
    this.node = node;
    this.instance = instance;
  }

  /** Close the result before {@code node}, whose closing links would otherwise start queries. */
  public static ExitWitness start(ServiceNode node, InstanceConfig instance) {
    var witness = new ExitWitness(node, instance);
    try {
      witness.fileRegistry = new FileExitRegistry(FileExitRegistry.DEFAULT_DIRECTORY);
    } catch (IOException e) {
      logger.info(
          "Writes will wait for a lease if this process is killed, because it cannot create a file"
              + " in {}: {}",
          FileExitRegistry.DEFAULT_DIRECTORY,
          e.toString());
    }
    witness.configureManager(witness.fileRegistry);
    return witness;
  }

  /** For simulations, whose processes have no files. */
  public static void start(ServiceNode node, InstanceConfig instance, ExitRegistry registry) {
    new ExitWitness(node, instance).configureManager(registry);
  }

  private void configureManager(@Nullable ExitRegistry registry) {
    ExitTracker tracker = node.manager.getExitTracker();
    node.transport
        .getLoop()
        .execute(
            () -> {
              tracker.startQueries(new WitnessLinks(node.transport));
              if (registry != null) {
                tracker.joinRegistry(registry, () -> getAnnouncement(registry));
              }
            });
  }

  /** A store follower may relay the frame, so it waits for the finalization of the upgrade. */
  private Frame.@Nullable Witness getAnnouncement(ExitRegistry ownRegistry) {
    if (!isWitnessSelected && node.getClusterVersion().isAtLeast(ClusterVersion.V2)) {
      isWitnessSelected = true;
      InstanceConfig witness = selectWitness();
      announcement =
          witness == null
              ? null
              : new Frame.Witness(
                  ownRegistry.getProcessId(),
                  witness.id(),
                  witness.linkAddress().host(),
                  witness.linkAddress().port());
    }
    return announcement;
  }

  /** Prefers another service, because the instances of one are often stopped together. */
  private @Nullable InstanceConfig selectWitness() {
    List<InstanceConfig> candidates =
        node.getConfig().services().values().stream()
            .flatMap(service -> service.instances().stream())
            .filter(other -> other.linkAddress().host().equals(instance.linkAddress().host()))
            .filter(other -> !other.id().equals(instance.id()))
            .toList();
    return candidates.stream()
        .min(
            Comparator.comparing(
                    (InstanceConfig other) -> other.service().equals(instance.service()))
                .thenComparing(other -> other.id().compareTo(instance.id()) < 0)
                .thenComparing(InstanceConfig::id))
        .orElse(null);
  }

  @Override
  public void close() {
    if (fileRegistry != null) {
      fileRegistry.close();
    }
    node.transport.getLoop().runUnlessStopped(node.manager.getExitTracker()::stopQueries);
  }
}
