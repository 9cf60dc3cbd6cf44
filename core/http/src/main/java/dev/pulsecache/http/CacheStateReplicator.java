package dev.pulsecache.http;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.http.CacheChanges.Change;
import dev.pulsecache.http.CacheChanges.Kind;
import dev.pulsecache.http.CacheRoutes.ChangeResult;
import dev.pulsecache.http.CacheRoutes.ModeChange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.runtime.CacheState;
import dev.pulsecache.runtime.ServiceNode;
import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes audit failures and {@code pulse cache} overrides apply to every instance of a service, also
 * after a restart. A cluster may have no store, so the instances themselves hold this state: those
 * of the service, and {@linkplain #listBackups a few backups} for all services. A failed audit is
 * sent to them, and a starting instance copies their state. It merges that with every {@link
 * CacheStateFile} beside its cluster file, and sends the result to those that may have started
 * without it. Thread-safe.
 */
public final class CacheStateReplicator implements AutoCloseable {
  /** GET returns a {@link Report}. POST merges {@link CacheChanges}, and returns one too. */
  static final String PATH = "/cache/state";

  private static final Logger logger = LoggerFactory.getLogger(CacheStateReplicator.class);
  private static final int SOURCE_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 256;

  /** While {@code isStarting}, an instance has not sent its saved changes to others. */
  private record Report(List<Change> changes, @Nullable Boolean isStarting) {
    boolean hasPublished(CacheChanges others) {
      return !Boolean.TRUE.equals(isStarting) && new CacheChanges(changes).includes(others);
    }
  }

  /** The instances that answered a request, and those that may be running but did not. */
  private record Responses(
      Map<InstanceConfig, Report> states, List<InstanceConfig> silentInstances) {}

  private final ServiceNode node;
  private final InstanceConfig self;
  private volatile boolean isClosed;

  // Guarded by this object's monitor, which the event loop never takes.
  private final CacheStateFile file;
  private CacheChanges changes;
  private boolean isStarting = true;

  private CacheStateReplicator(ServiceNode node, InstanceConfig self, CacheStateFile file) {
    this.file = file;
    this.node = node;
    this.self = self;
    this.changes =
        file.getContent().mergeWith(file.readDirectory().filterTargets(this::holdsTarget));
  }

  /**
   * Adds the routes, and copies the state of other instances. Waits for that for at most two
   * timeouts, and continues in the background if they are silent.
   */
  public static CacheStateReplicator start(
      AdminServer server, ServiceNode node, InstanceConfig instance, @Nullable Path clusterFile) {
    var replicator =
        new CacheStateReplicator(node, instance, new CacheStateFile(clusterFile, instance.id()));
    server.addQuery(PATH, _ -> replicator.getReport());
    server.addAction(
        PATH, request -> replicator.receiveChanges(request.decodeBody(CacheChanges.class)));
    server.addAction(
        CacheRoutes.MODES_PATH,
        request -> {
          ChangeResult result = replicator.applyCommand(request.decodeBody(ModeChange.class));
          node.awaitRevocations().join();
          return CacheRoutes.getStates(node, result);
        });
    node.setOverrideListener(replicator::recordCommand);
    node.getAuditor().setFailureListener(replicator::publishFailure);
    replicator
        .startAttempts(replicator::tryCopyState)
        .completeOnTimeout(false, 2 * TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .join();
    var _ = replicator.mergeChanges(CacheChanges.EMPTY); // Applies the file if nobody answered.
    return replicator;
  }

  private synchronized CacheChanges getChanges() {
    return changes;
  }

  private synchronized Report getReport() {
    return new Report(changes.changes(), isStarting);
  }

  private synchronized void finishStart() {
    isStarting = false;
  }

  private synchronized ChangeResult applyCommand(ModeChange command) {
    String target = CacheRoutes.requireField("target", command.target());
    Kind kind = command.mode() == null ? Kind.RESET : Kind.valueOf(command.mode().name());
    long previousTimeMs = changes.getLastTimeMs();
    applyChanges(
        command.timeMs() == null
            ? changes.withChange(kind, target)
            : changes.mergeWith(
                new CacheChanges(List.of(new Change(kind, target, command.timeMs())))));
    CacheState state = changes.computeState();
    if (kind == Kind.RESET) {
      // Failures of the store's endpoints are never recorded.
      node.getAuditor()
          .clearFailures(
              name -> CacheModes.covers(target, name) && !state.failedEndpoints().contains(name));
    }
    return new ChangeResult(previousTimeMs, file.getContent().computeState().equals(state));
  }

  private void recordCommand(String target, @Nullable CacheMode mode) {
    var _ = applyCommand(new ModeChange(target, mode));
  }

  /** A backup forwards a cluster-wide change, because its sender tells only one service. */
  private synchronized Report receiveChanges(CacheChanges others) {
    CacheChanges previous = changes;
    if (!previous.includes(mergeChanges(others).filterTargets(CacheModes.CLUSTER::equals))
        && isBackup()) {
      publishChanges(_ -> true, () -> {});
    }
    return getReport();
  }

  private synchronized void recordFailure(String endpoint) {
    if (node.hasFailedAudit(endpoint)) { // Otherwise an operator has reset it.
      applyChanges(changes.withChange(Kind.AUDIT_FAILURE, endpoint));
    }
  }

  /** Keeps only the targets whose later changes this instance will receive. */
  private synchronized CacheChanges mergeChanges(CacheChanges others) {
    if (!others.isComplete()) {
      throw new ProblemException(400, "Fields 'changes', 'kind' and 'target' are required");
    }
    applyChanges(changes.mergeWith(others.filterTargets(this::holdsTarget)));
    return changes;
  }

  private synchronized void applyChanges(CacheChanges newChanges) {
    CacheState state = newChanges.computeState();
    // A failure that the node has just found is not yet recorded, and must stay.
    Set<String> recordedFailures = changes.computeState().failedEndpoints();
    node.getAuditor()
        .clearFailures(
            name -> recordedFailures.contains(name) && !state.failedEndpoints().contains(name));
    changes = newChanges;
    file.saveIfChanged(changes);
    node.applyCacheState(state).join();
  }

  /** Returns the instances that remember the state of a service whose own instances all restart. */
  public static List<InstanceConfig> listBackups(ClusterConfig config) {
    return config.services().values().stream()
        .flatMap(service -> service.instances().stream().limit(1))
        .sorted(Comparator.comparing(InstanceConfig::id))
        .limit(SOURCE_COUNT)
        .toList();
  }

  /** Repeats {@code attempt} until it returns true. The future completes after the first one. */
  private CompletableFuture<Boolean> startAttempts(BooleanSupplier attempt) {
    var firstResult = new CompletableFuture<Boolean>();
    // A virtual thread would pin its carrier during a DNS lookup.
    Thread.ofPlatform()
        .name("pulse-cache-state")
        .daemon()
        .start(
            () -> {
              try {
                for (int count = 0; count < MAX_ATTEMPT_COUNT && !isClosed; count++) {
                  if (attempt.getAsBoolean()) {
                    return;
                  }
                  firstResult.complete(false);
                  Thread.sleep(RETRY_DELAY);
                }
              } catch (InterruptedException | RuntimeException e) {
                logger.warn("Cache overrides and audit failures could not be replicated", e);
              } finally {
                firstResult.complete(true);
              }
            });
    return firstResult;
  }

  private boolean tryCopyState() {
    List<InstanceConfig> peers =
        new ArrayList<>(resolveServices(self.service()::equals).flatMap(List::stream).toList());
    peers.removeIf(this::isSelf);
    Collections.shuffle(peers);
    List<InstanceConfig> backups =
        listBackups(node.getConfig()).stream().filter(backup -> !isSelf(backup)).toList();
    peers.removeAll(backups);
    int sampleSize = Math.min(peers.size(), SOURCE_COUNT);
    List<InstanceConfig> sources = new ArrayList<>(backups);
    sources.addAll(peers.subList(0, sampleSize));
    Responses responses = fetchStates(sources);
    boolean hasSilentSource = !responses.silentInstances().isEmpty();
    if (responses.states().isEmpty()) {
      responses = fetchStates(peers.subList(sampleSize, peers.size()));
    }
    Map<InstanceConfig, Report> reports = new HashMap<>(responses.states());
    if (backups.stream().noneMatch(reports::containsKey)) {
      // Every instance has the cluster-wide changes.
      reports.putAll(fetchStates(sampleOtherServices(backups)).states());
    }
    publishSavedChanges(reports, backups);
    finishStart();
    return !responses.states().isEmpty()
        || (!hasSilentSource && responses.silentInstances().isEmpty());
  }

  private List<InstanceConfig> sampleOtherServices(List<InstanceConfig> backups) {
    return resolveServices(name -> !name.equals(self.service()))
        .map(instances -> instances.stream().filter(other -> !backups.contains(other)).toList())
        .filter(instances -> !instances.isEmpty())
        .map(instances -> instances.get(ThreadLocalRandom.current().nextInt(instances.size())))
        .toList();
  }

  /** Instances without a saved state may have started first, unless another has told them. */
  private void publishSavedChanges(
      Map<InstanceConfig, Report> reports, List<InstanceConfig> otherBackups) {
    CacheChanges all = getChanges();
    CacheChanges clusterWide = all.filterTargets(CacheModes.CLUSTER::equals);
    boolean hasClusterOverride = !clusterWide.computeState().overrides().equals(CacheModes.EMPTY);
    if (isBackup()
        ? isUnpublished(all, reports, otherBackups::contains)
        : otherBackups.isEmpty()
            && hasClusterOverride
            && isUnpublished(clusterWide, reports, _ -> true)) {
      publishChanges(_ -> true, () -> {});
    } else if (isUnpublished(
        all.filterTargets(this::affectsService),
        reports,
        peer -> peer.service().equals(self.service()))) {
      publishChanges(self.service()::equals, () -> {});
    }
  }

  private static boolean isUnpublished(
      CacheChanges changes,
      Map<InstanceConfig, Report> reports,
      Predicate<InstanceConfig> isPublisher) {
    return !changes.equals(CacheChanges.EMPTY)
        && reports.entrySet().stream()
            .noneMatch(
                entry ->
                    isPublisher.test(entry.getKey()) && entry.getValue().hasPublished(changes));
  }

  /** Merges the state of each source that answers. */
  private Responses fetchStates(List<InstanceConfig> sources) {
    Responses responses =
        sendRequests(sources, (client, address) -> client.getJson(address, PATH, Report.class));
    responses.states().values().forEach(report -> mergeChanges(new CacheChanges(report.changes())));
    return responses;
  }

  private boolean holdsTarget(String target) {
    return affectsService(target) || isBackup();
  }

  private boolean affectsService(String target) {
    return target.equals(CacheModes.CLUSTER)
        || CacheModes.getService(target).equals(self.service());
  }

  private boolean isBackup() {
    return listBackups(node.getConfig()).stream().anyMatch(this::isSelf);
  }

  private void publishFailure(String endpoint) {
    String service = CacheModes.getService(endpoint);
    if (!node.getConfig().services().containsKey(service)) {
      return; // An endpoint of the store.
    }
    publishChanges(service::equals, () -> recordFailure(endpoint));
  }

  /**
   * In the background, runs {@code preparation} and sends the changes to each backup and each
   * instance of the services that {@code serviceFilter} accepts, until it answers, or refuses
   * connections.
   */
  private void publishChanges(Predicate<String> serviceFilter, Runnable preparation) {
    List<InstanceConfig> recipients = new ArrayList<>();
    var _ =
        startAttempts(
            () -> {
              if (recipients.isEmpty()) {
                preparation.run();
                Stream.concat(
                        resolveServices(serviceFilter).flatMap(List::stream),
                        listBackups(node.getConfig()).stream())
                    .filter(instance -> !isSelf(instance))
                    .distinct()
                    .forEach(recipients::add);
              }
              Responses responses =
                  sendRequests(
                      recipients,
                      (client, address) ->
                          client.postJson(address, PATH, getChanges(), Report.class));
              recipients.retainAll(responses.silentInstances());
              return recipients.isEmpty();
            });
  }

  private Stream<List<InstanceConfig>> resolveServices(Predicate<String> serviceFilter) {
    return node.getConfig().services().values().stream()
        .filter(service -> serviceFilter.test(service.name()))
        .map(ServiceConfig::resolveInstances);
  }

  private boolean isSelf(InstanceConfig instance) {
    return instance.id().equals(self.id());
  }

  private Responses sendRequests(
      List<InstanceConfig> instances,
      BiFunction<AdminClient, Address, CompletableFuture<Report>> sender) {
    var responses = new Responses(new HashMap<>(), new ArrayList<>());
    if (instances.isEmpty()) {
      return responses;
    }
    try (var client = new AdminClient(node.getConfig(), TIMEOUT)) {
      var permits = new Semaphore(MAX_CONCURRENT_REQUEST_COUNT);
      List<CompletableFuture<Report>> futures = new ArrayList<>();
      for (InstanceConfig instance : instances) {
        permits.acquireUninterruptibly();
        futures.add(
            sender
                .apply(client, instance.adminAddress())
                .whenComplete((_, _) -> permits.release()));
      }
      for (int index = 0; index < instances.size(); index++) {
        try {
          responses.states().put(instances.get(index), futures.get(index).join());
        } catch (CompletionException e) {
          if (!isFinalFailure(e.getCause())) {
            responses.silentInstances().add(instances.get(index));
          }
        }
      }
    }
    return responses;
  }

  /** A stopped instance copies the state when it starts, and an earlier release has none. */
  private static boolean isFinalFailure(@Nullable Throwable failure) {
    return failure instanceof ConnectException
        || (failure instanceof AdminClient.StatusException status && status.isClientError());
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
