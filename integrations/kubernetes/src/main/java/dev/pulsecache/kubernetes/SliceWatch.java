package dev.pulsecache.kubernetes;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.config.DiscoveryConfig.KubernetesService;
import dev.pulsecache.runtime.integration.MemberProvider;
import dev.pulsecache.runtime.integration.MemberProvider.Member;
import dev.pulsecache.runtime.integration.MemberProvider.State;
import io.fabric8.kubernetes.api.model.discovery.v1.Endpoint;
import io.fabric8.kubernetes.api.model.discovery.v1.EndpointConditions;
import io.fabric8.kubernetes.api.model.discovery.v1.EndpointSlice;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.informers.ResourceEventHandler;
import io.fabric8.kubernetes.client.informers.SharedIndexInformer;
import io.fabric8.kubernetes.client.informers.impl.DefaultSharedIndexInformer;
import io.fabric8.kubernetes.client.informers.impl.cache.Reflector;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reports the pods in the EndpointSlices of one Service. It reports nothing during a listing, whose
 * partial state could lack running pods. While the API server is down, the informer retries without
 * limit, and the last report stays. The informer calls the handler's methods one at a time.
 */
final class SliceWatch implements MemberProvider.Watch, ResourceEventHandler<EndpointSlice> {
  private static final String SERVICE_LABEL = "kubernetes.io/service-name";

  /**
   * The informer replaces its connection after one to two times this, and resumes without a
   * listing. Nothing else ends a connection that was dropped silently.
   */
  private static final long MIN_WATCH_DURATION_S = 30;

  private final String service;
  private final KubernetesService source;
  private final MemberProvider.Listener listener;
  private final CompletableFuture<SharedIndexInformer<EndpointSlice>> informer =
      new CompletableFuture<>();

  /** By name. The informer's own store may be ahead of its events, and within a later listing. */
  private final Map<String, EndpointSlice> slices = new HashMap<>();

  private boolean isListing = true;

  private SliceWatch(String service, KubernetesService source, MemberProvider.Listener listener) {
    this.service = service;
    this.source = source;
    this.listener = listener;
  }

  /** {@code clientSupplier} may block. */
  static SliceWatch start(
      Supplier<KubernetesClient> clientSupplier,
      String service,
      KubernetesService source,
      MemberProvider.Listener listener) {
    var watch = new SliceWatch(service, source, listener);
    Thread.ofPlatform()
        .name("pulse-kubernetes")
        .daemon()
        .start(() -> watch.startInformer(clientSupplier));
    return watch;
  }

  private void startInformer(Supplier<KubernetesClient> clientSupplier) {
    // The client finds its extensions through this loader. An application may have another version.
    Thread.currentThread().setContextClassLoader(SliceWatch.class.getClassLoader());
    try {
      SharedIndexInformer<EndpointSlice> created =
          clientSupplier
              .get()
              .resources(EndpointSlice.class)
              .inNamespace(source.namespace())
              .withLabel(SERVICE_LABEL, source.name())
              .runnableInformer(/* resync= */ 0);
      limitWatchDuration(created);
      created.addEventHandler(this);
      created.exceptionHandler(
          (_, cause) -> {
            reportFailure(cause);
            return true;
          });
      var _ = created.start();
      informer.complete(created);
    } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
      reportFailure(e);
    }
  }

  /** The informer has no public setting for the reflector's timeout. */
  private static void limitWatchDuration(SharedIndexInformer<?> informer)
      throws ReflectiveOperationException {
    Field field = DefaultSharedIndexInformer.class.getDeclaredField("reflector");
    field.setAccessible(true);
    ((Reflector<?, ?>) field.get(informer)).setMinTimeout(MIN_WATCH_DURATION_S);
  }

  private void reportFailure(Throwable cause) {
    listener.handleFailure(
        new IOException(
            "Cannot watch the EndpointSlices of %s/%s: %s"
                .formatted(
                    source.namespace(), source.name(), requireNonNullElse(cause.getCause(), cause)),
            cause));
  }

  @Override
  public void onBeforeList(String lastSyncResourceVersion) {
    isListing = true;
  }

  @Override
  public void onList(String resourceVersion, boolean remainedEmpty) {
    isListing = false;
    reportMembers();
  }

  @Override
  public void onAdd(EndpointSlice slice) {
    slices.put(slice.getMetadata().getName(), slice);
    reportMembers();
  }

  @Override
  public void onUpdate(EndpointSlice previous, EndpointSlice slice) {
    onAdd(slice);
  }

  @Override
  public void onDelete(EndpointSlice slice, boolean isFinalStateUnknown) {
    slices.remove(slice.getMetadata().getName());
    reportMembers();
  }

  /**
   * A pod may be in two slices: while it moves, with two address families, or beside its
   * predecessor of the same name. The newer pod wins, and then IPv4.
   */
  private void reportMembers() {
    if (isListing) {
      return;
    }
    Map<String, Member> membersById = new TreeMap<>();
    slices.values().stream()
        .sorted(
            Comparator.comparing(EndpointSlice::getAddressType)
                .thenComparing(slice -> slice.getMetadata().getName()))
        .flatMap(slice -> requireNonNullElse(slice.getEndpoints(), List.<Endpoint>of()).stream())
        .filter(endpoint -> endpoint.getTargetRef() != null)
        .sorted(
            Comparator.comparing(
                endpoint -> Boolean.TRUE.equals(getConditions(endpoint).getTerminating())))
        .forEach(
            endpoint -> {
              String id = service + "-" + endpoint.getTargetRef().getName();
              membersById.putIfAbsent(id, createMember(id, endpoint));
            });
    listener.handleMembers(List.copyOf(membersById.values()));
  }

  /**
   * The condition {@code ready} is always true with {@code publishNotReadyAddresses}, but {@code
   * serving} is the pod's own readiness.
   */
  private static Member createMember(String id, Endpoint endpoint) {
    EndpointConditions conditions = getConditions(endpoint);
    State state =
        Boolean.TRUE.equals(conditions.getTerminating())
            ? State.TERMINATING
            : Boolean.FALSE.equals(conditions.getServing()) ? State.UNREADY : State.READY;
    return new Member(id, endpoint.getAddresses().getFirst(), endpoint.getZone(), state);
  }

  private static EndpointConditions getConditions(Endpoint endpoint) {
    return requireNonNullElse(endpoint.getConditions(), new EndpointConditions());
  }

  @Override
  public void close() {
    var _ = informer.thenAccept(SharedIndexInformer::stop);
  }
}
