package dev.pulsecache.http;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.http.CacheChanges.Kind;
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
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes audit failures and {@code pulse cache} overrides apply to every instance of a service, also
 * after a restart. A cluster may have no store, so the instances themselves hold this state: those
 * of the service, and {@linkplain #listBackups a few backups} for all services. A failed audit is
 * sent to them, and a starting instance copies their state. It merges that with its own {@link
 * CacheStateFile}. Thread-safe.
 */
public final class CacheStateReplicator implements AutoCloseable {
  /** GET returns the {@link CacheChanges}. POST merges others, and returns the result. */
  static final String PATH = "/cache/state";

  private static final Logger logger = LoggerFactory.getLogger(CacheStateReplicator.class);
  private static final int SOURCE_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_ATTEMPT_COUNT = 100;

  /** The instances that answered a request, and those that may be running but did not. */
  private record Responses(
      Map<InstanceConfig, CacheChanges> states, List<InstanceConfig> silentInstances) {}

  private final ServiceNode node;
  private final InstanceConfig self;
  private volatile boolean isClosed;

  // Guarded by this object's monitor, which the event loop never takes.
  private final CacheStateFile file;
  private CacheChanges changes;

  private CacheStateReplicator(ServiceNode node, InstanceConfig self, CacheStateFile file) {
    this.file = file;
    this.changes = file.getContent();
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
    server.addQuery(PATH, _ -> replicator.getChanges());
    server.addAction(
        PATH, request -> replicator.mergeChanges(request.decodeBody(CacheChanges.class)));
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

  private synchronized void recordCommand(String target, @Nullable CacheMode mode) {
    applyChanges(changes.withChange(mode == null ? Kind.RESET : Kind.valueOf(mode.name()), target));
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
    responses.states().values().forEach(this::mergeChanges);
    CacheState state = getChanges().computeState();
    boolean isKnownToService =
        responses.states().entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getKey().service().equals(self.service())
                        && entry.getValue().computeState().equals(state));
    if (!isKnownToService && !state.equals(CacheChanges.EMPTY.computeState())) {
      // An instance without a saved state may have started first.
      publishChanges(self.service(), () -> {});
    }
    return !responses.states().isEmpty()
        || (!hasSilentSource && responses.silentInstances().isEmpty());
  }

  private Responses fetchStates(List<InstanceConfig> sources) {
    return sendRequests(
        sources, (client, address) -> client.getJson(address, PATH, CacheChanges.class));
  }

  private boolean holdsTarget(String target) {
    return target.equals(CacheModes.CLUSTER)
        || CacheModes.getService(target).equals(self.service())
        || listBackups(node.getConfig()).stream().anyMatch(this::isSelf);
  }

  private void publishFailure(String endpoint) {
    String service = CacheModes.getService(endpoint);
    if (!node.getConfig().services().containsKey(service)) {
      return; // An endpoint of the store.
    }
    publishChanges(service, () -> recordFailure(endpoint));
  }

  /**
   * In the background, runs {@code preparation} and sends the changes to each instance until it
   * answers, or refuses connections.
   */
  private void publishChanges(String service, Runnable preparation) {
    List<InstanceConfig> recipients = new ArrayList<>();
    var _ =
        startAttempts(
            () -> {
              if (recipients.isEmpty()) {
                preparation.run();
                Stream.concat(
                        resolveService(service).stream(), listBackups(node.getConfig()).stream())
                    .filter(instance -> !isSelf(instance))
                    .distinct()
                    .forEach(recipients::add);
              }
              Responses responses =
                  sendRequests(
                      recipients,
                      (client, address) ->
                          client.postJson(address, PATH, getChanges(), CacheChanges.class));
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
      BiFunction<AdminClient, Address, CompletableFuture<CacheChanges>> sender) {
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
