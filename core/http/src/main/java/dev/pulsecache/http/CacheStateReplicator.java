package dev.pulsecache.http;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.http.CacheStateFile.Content;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes audit failures and {@code pulse cache} overrides apply to every instance of a service, also
 * after a restart. A cluster may have no store, so the instances themselves hold this state: those
 * of the service, and {@linkplain #listBackups a few backups} for all services. A failed audit is
 * sent to them, and a starting instance copies their state. It adds that of its own {@link
 * CacheStateFile}, unless one of them has received a command since that was saved. Thread-safe.
 */
public final class CacheStateReplicator implements AutoCloseable {
  /** GET returns a {@link Report}. POST merges a {@link CacheState}, and returns a report too. */
  static final String PATH = "/cache/state";

  private static final Logger logger = LoggerFactory.getLogger(CacheStateReplicator.class);
  private static final int SOURCE_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_ATTEMPT_COUNT = 100;

  /** {@code commandTimeMs} is the wall-clock time of the latest override or reset, or 0. */
  record Report(CacheState state, long commandTimeMs) {}

  /** The instances that answered a request, and those that may be running but did not. */
  private record Responses(
      Map<InstanceConfig, Report> states, List<InstanceConfig> silentInstances) {}

  private final ServiceNode node;
  private final InstanceConfig self;
  private volatile boolean isClosed;

  // Guarded by this object's monitor, which the event loop never takes.
  private final CacheStateFile file;
  private long commandTimeMs;

  /** The file's content, until the start has applied or discarded it. */
  private Content pendingContent;

  private CacheStateReplicator(ServiceNode node, InstanceConfig self, CacheStateFile file) {
    this.file = file;
    this.pendingContent = file.getContent();
    this.commandTimeMs = pendingContent.commandTimeMs();
    this.node = node;
    this.self = self;
  }

  /**
   * Adds the routes, and copies the state of other instances. Waits for that for at most two
   * timeouts, and continues in the background if they are silent.
   */
  public static CacheStateReplicator start(
      AdminServer server, ServiceNode node, InstanceConfig instance, @Nullable Path clusterFile) {
    var replicator =
        new CacheStateReplicator(node, instance, new CacheStateFile(clusterFile, instance.id()));
    server.addQuery(PATH, _ -> replicator.createReport());
    server.addAction(
        PATH, request -> replicator.mergeState(request.decodeBody(CacheState.class), 0));
    node.setOverrideListener(replicator::recordCommand);
    node.getAuditor().setFailureListener(replicator::publishFailure);
    replicator
        .startAttempts(replicator::tryCopyState)
        .completeOnTimeout(false, 2 * TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .join();
    replicator.applyPendingContent();
    return replicator;
  }

  private synchronized void applyPendingContent() {
    node.mergeCacheState(pendingContent.state()).join();
    pendingContent = Content.EMPTY;
  }

  /** Includes the pending content, which instances that start at the same time need. */
  private synchronized Report createReport() {
    CacheState current = node.getCacheState();
    CacheState pending = pendingContent.state();
    Set<String> failedEndpoints = new HashSet<>(current.failedEndpoints());
    failedEndpoints.addAll(pending.failedEndpoints());
    return new Report(
        new CacheState(current.overrides().combineWith(pending.overrides()), failedEndpoints),
        commandTimeMs);
  }

  private synchronized void recordCommand() {
    commandTimeMs = System.currentTimeMillis();
    saveState();
  }

  private synchronized void saveState() {
    file.saveIfChanged(createReport().state(), commandTimeMs);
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
    List<InstanceConfig> peers = new ArrayList<>(resolveService(self.service()));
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
    boolean hasBackupState = !Collections.disjoint(responses.states().keySet(), backups);
    Report latest =
        Stream.concat(Stream.of(createReport()), responses.states().values().stream())
            .max(Comparator.comparingLong(Report::commandTimeMs))
            .orElseThrow();
    responses
        .states()
        .forEach(
            (source, report) -> {
              CacheState state = removeOutdatedActivations(report.state(), latest.state());
              boolean isNarrowed = hasBackupState && !backups.contains(source);
              mergeState(isNarrowed ? narrowToService(state) : state, report.commandTimeMs());
            });
    return !responses.states().isEmpty()
        || (!hasSilentSource && responses.silentInstances().isEmpty());
  }

  private Responses fetchStates(List<InstanceConfig> sources) {
    return sendRequests(sources, (client, address) -> client.getJson(address, PATH, Report.class));
  }

  /** An instance that missed a command must not switch this service's caching on again. */
  private CacheState removeOutdatedActivations(CacheState state, CacheState latest) {
    Map<String, CacheMode> modes = new HashMap<>(state.overrides().modesByTarget());
    modes
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue() == CacheMode.ON
                    && affectsOwnService(entry.getKey())
                    && latest.overrides().findMode(entry.getKey()) != CacheMode.ON);
    return new CacheState(new CacheModes(modes), state.failedEndpoints());
  }

  private boolean affectsOwnService(String target) {
    return target.equals(CacheModes.CLUSTER)
        || CacheModes.getService(target).equals(self.service());
  }

  /** Only a backup knows where a later override has replaced that of the whole cluster. */
  private CacheState narrowToService(CacheState state) {
    Map<String, CacheMode> modes = new HashMap<>(state.overrides().modesByTarget());
    CacheMode clusterMode = modes.remove(CacheModes.CLUSTER);
    if (clusterMode != null) {
      modes.putIfAbsent(self.service(), clusterMode);
    }
    return new CacheState(new CacheModes(modes), state.failedEndpoints());
  }

  /** Keeps only the targets whose later changes this instance will receive. */
  private synchronized Report mergeState(CacheState state, long sourceCommandTimeMs) {
    if (state.overrides() == null
        || state.overrides().modesByTarget() == null
        || state.failedEndpoints() == null) {
      throw new ProblemException(400, "Fields 'overrides' and 'failedEndpoints' are required");
    }
    Map<String, CacheMode> modes = new HashMap<>(state.overrides().modesByTarget());
    modes.keySet().removeIf(target -> !holdsTarget(target));
    Set<String> endpoints =
        state.failedEndpoints().stream().filter(this::holdsTarget).collect(Collectors.toSet());
    node.mergeCacheState(new CacheState(new CacheModes(modes), endpoints)).join();
    if (sourceCommandTimeMs > pendingContent.saveTimeMs()) {
      pendingContent = Content.EMPTY;
    }
    commandTimeMs = Math.max(commandTimeMs, sourceCommandTimeMs);
    saveState();
    return createReport();
  }

  private boolean holdsTarget(String target) {
    return affectsOwnService(target)
        || listBackups(node.getConfig()).stream().anyMatch(this::isSelf);
  }

  /** Sends the failure to each instance until it answers, or refuses connections. */
  private void publishFailure(String endpoint) {
    String service = CacheModes.getService(endpoint);
    if (!node.getConfig().services().containsKey(service)) {
      return; // An endpoint of the store.
    }
    var state = new CacheState(CacheModes.EMPTY, Set.of(endpoint));
    List<InstanceConfig> recipients = new ArrayList<>();
    var _ =
        startAttempts(
            () -> {
              saveState();
              if (!node.hasFailedAudit(endpoint)) {
                return true; // An operator has reset it.
              }
              if (recipients.isEmpty()) {
                Stream.concat(
                        resolveService(service).stream(), listBackups(node.getConfig()).stream())
                    .filter(instance -> !isSelf(instance))
                    .distinct()
                    .forEach(recipients::add);
              }
              Responses responses =
                  sendRequests(
                      recipients,
                      (client, address) -> client.postJson(address, PATH, state, Report.class));
              recipients.retainAll(responses.silentInstances());
              return recipients.isEmpty();
            });
  }

  private List<InstanceConfig> resolveService(String name) {
    ServiceConfig service = node.getConfig().services().get(name);
    return service == null ? List.of() : service.resolveInstances();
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
      var futures =
          instances.stream()
              .map(instance -> sender.apply(client, instance.adminAddress()))
              .toList();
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
