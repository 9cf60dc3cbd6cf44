package dev.pulsecache.config;

import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.MemoryLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A validated cluster file. Obtain one from {@link ClusterFile}, in tests too, so that a new
 * component breaks no caller.
 *
 * @param stateDirectoryId see {@link StateDirectoryId}. Outside a state directory, it is empty or
 *     the {@link DeploymentId}.
 * @param application null if the cluster has only a store and services that embed the runtime
 * @param services by name, in file order
 * @param auditSampleRate the share of hits that are executed again, uncached, and compared
 * @param trustedResultLifetime the longest life of a result whose code cannot be checked
 * @param earlyCutoffEnabled whether results that a store write does not change survive it (R14)
 * @param memory the budgets of each process
 * @param routingSubsetSize the most instances of one callee to which one caller opens links
 * @param requestTimeout the deadline of a request that enters the cluster
 * @param jvmOptions appended to the launcher's own options
 */
public record ClusterConfig(
    String name,
    String stateDirectoryId,
    @Nullable ApplicationConfig application,
    Map<String, ServiceConfig> services,
    StoreConfig store,
    Zones zones,
    CacheModes cacheModes,
    double auditSampleRate,
    Duration trustedResultLifetime,
    boolean earlyCutoffEnabled,
    LeaseSettings lease,
    MemoryLimits memory,
    int routingSubsetSize,
    Duration requestTimeout,
    SecurityConfig security,
    List<String> jvmOptions) {
  private static final int MAX_SUGGESTED_ID_COUNT = 20;

  public ClusterConfig withCacheModes(CacheModes modes) {
    return copyWith(modes, lease);
  }

  public ClusterConfig withLease(LeaseSettings newLease) {
    return copyWith(cacheModes, newLease);
  }

  private ClusterConfig copyWith(CacheModes modes, LeaseSettings newLease) {
    return new ClusterConfig(
        name,
        stateDirectoryId,
        application,
        services,
        store,
        zones,
        modes,
        auditSampleRate,
        trustedResultLifetime,
        earlyCutoffEnabled,
        newLease,
        memory,
        routingSubsetSize,
        requestTimeout,
        security,
        jvmOptions);
  }

  /** Returns the listed store replicas, then the listed service instances. */
  public List<ProcessConfig> getProcesses() {
    List<ProcessConfig> processes = new ArrayList<>();
    store.shards().forEach(shard -> processes.addAll(shard.replicas()));
    services.values().forEach(service -> processes.addAll(service.instances()));
    return processes;
  }

  /** Returns the HTTP addresses of the listed instances of entry services. */
  public List<Address> getHttpAddresses() {
    return services.values().stream()
        .filter(ServiceConfig::entry)
        .flatMap(service -> service.instances().stream())
        .map(instance -> Objects.requireNonNull(instance.httpAddress()))
        .toList();
  }

  /**
   * Like {@link #getProcess}, for the process that this JVM runs.
   *
   * @param zoneOption replaces {@link Zones#VARIABLE}. Either sets the zone of an instance of a
   *     discovered service, and must agree with the file for a listed process.
   */
  public ProcessConfig getOwnProcess(String id, @Nullable String zoneOption) {
    ProcessConfig process = getProcess(id);
    DeploymentId.checkIdentified(this);
    String zone =
        zoneOption != null ? zoneOption : System.getenv().getOrDefault(Zones.VARIABLE, "");
    String source = zoneOption != null ? "--zone" : Zones.VARIABLE + " (or --zone)";
    boolean isListed = getProcesses().contains(process);
    boolean discoversZone =
        process instanceof InstanceConfig instance
            && Objects.requireNonNull(services.get(instance.service())).isOnKubernetes();
    if (zone.equals(process.zone())
        || (zone.isEmpty() && (isListed || discoversZone || zones.isEmpty()))) {
      return process;
    }
    if (isListed || !(process instanceof InstanceConfig instance)) {
      throw new InvalidInputException(
          "%s is \"%s\", but the cluster file lists %s %s"
              .formatted(
                  source,
                  zone,
                  id,
                  process.zone() == null ? "without a zone" : "in the zone " + process.zone()));
    }
    if (zones.isEmpty() ? !MembershipCodec.isName(zone) : !zones.names().contains(zone)) {
      throw new InvalidInputException(
          "%s: expected %s as the zone of %s, found \"%s\""
              .formatted(
                  source,
                  zones.isEmpty() ? MembershipCodec.NAME_RULE : "one of " + zones.names(),
                  id,
                  zone));
    }
    return new InstanceConfig(
        id,
        instance.service(),
        instance.linkAddress(),
        instance.adminAddress(),
        instance.httpAddress(),
        zone);
  }

  /**
   * Returns the listed process with this id. Failing that, an id of the form {@code SERVICE-SUFFIX}
   * (a Kubernetes pod name) is an instance of that discovered service, and listens on every
   * interface.
   *
   * @throws InvalidInputException if there is no such process
   */
  public ProcessConfig getProcess(String id) {
    return findProcess(id).orElseThrow(() -> createUnknownIdError(id));
  }

  Optional<ProcessConfig> findProcess(String id) {
    for (ProcessConfig process : getProcesses()) {
      if (process.id().equals(id)) {
        return Optional.of(process);
      }
    }
    ServiceConfig longestMatch =
        services.values().stream()
            .filter(
                service -> id.replace('_', '-').startsWith(service.name().replace('_', '-') + "-"))
            .max(Comparator.comparingInt(service -> service.name().length()))
            .orElse(null);
    return longestMatch == null || longestMatch.discovery() == null
        ? Optional.empty()
        : Optional.of(
            longestMatch.discovery().createInstance(id, longestMatch.name(), "0.0.0.0", null));
  }

  private InvalidInputException createUnknownIdError(String id) {
    List<ProcessConfig> processes = getProcesses();
    String knownIds =
        processes.stream()
            .limit(MAX_SUGGESTED_ID_COUNT)
            .map(ProcessConfig::id)
            .collect(Collectors.joining(", "));
    return new InvalidInputException(
        "cluster %s has no process with id \"%s\"; listed ids: [%s%s]"
            .formatted(
                name, id, knownIds, processes.size() > MAX_SUGGESTED_ID_COUNT ? ", ..." : ""));
  }
}
