package dev.pulsecache.runtime.routing;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.DiscoveryConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.Peer;
import dev.pulsecache.runtime.call.Router;
import dev.pulsecache.runtime.integration.MemberProvider;
import dev.pulsecache.runtime.integration.MemberProvider.Member;
import dev.pulsecache.transport.IoLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each service's router in step with the cluster file and with the {@link MemberProvider}.
 * Thread-safe. A service is tracked from this instance's first call to it. An instance on
 * Kubernetes also tracks its own service, whose list has its zone. Views need not agree between
 * instances, because any instance may execute any call.
 */
public final class Membership implements AutoCloseable {
  private final IoLoop loop;
  private final Caller caller;
  private final String instanceId;
  private final @Nullable InstanceConfig ownInstance;
  private final MemberProvider provider;
  private final Map<String, ServiceRouter> routers = new ConcurrentHashMap<>();

  /** By service. Its monitor guards it, so that no watch starts after {@link #close}. */
  private final Map<String, MemberWatch> watches = new HashMap<>();

  private volatile Runnable terminationListener = () -> {};
  private volatile boolean isTerminating;
  private volatile ClusterConfig config;
  private volatile boolean hasOwnMembers;
  private volatile boolean isClosed;

  /** What the latest list of the own service says, if that has this instance's zone. */
  private volatile @Nullable CallerLocation discoveredLocation;

  /** {@code ownInstance} is null for a client, which belongs to no service and has no zone. */
  public Membership(
      IoLoop loop,
      Caller caller,
      String instanceId,
      @Nullable InstanceConfig ownInstance,
      MemberProvider provider,
      ClusterConfig config) {
    this.loop = loop;
    this.caller = caller;
    this.instanceId = instanceId;
    this.ownInstance = ownInstance;
    this.provider = provider;
    this.config = config;
  }

  /** Starts to track the own service, if that is on Kubernetes. Throws if it has no provider. */
  public void trackOwnService() {
    ServiceConfig service = findOwnService();
    if (service != null && service.isOnKubernetes()) {
      var _ = updateWatch(service.name());
    }
  }

  /** Returns false while an instance on Kubernetes has never had a list, and so can call no one. */
  public boolean isLocated() {
    ServiceConfig service = findOwnService();
    return hasOwnMembers || service == null || !service.isOnKubernetes();
  }

  /** Returns this instance's zone if only the provider states it, and otherwise null. */
  public @Nullable String findDiscoveredZone() {
    CallerLocation location = discoveredLocation;
    return location == null || getZone() != null ? null : location.zone();
  }

  /**
   * Returns whether the provider last reported this instance's id as terminating. That changes back
   * if it was a predecessor with the same id, as in a StatefulSet.
   */
  public boolean isTerminating() {
    return isTerminating;
  }

  /** Sets what runs on the event loop after each change of {@link #isTerminating}. */
  public void setTerminationListener(Runnable listener) {
    terminationListener = listener;
  }

  private @Nullable ServiceConfig findOwnService() {
    return ownInstance == null ? null : config.services().get(ownInstance.service());
  }

  /** Returns the router of {@code service}. Its calls wait for the first lookup. */
  public Router getRouter(String service) {
    ServiceRouter router = routers.computeIfAbsent(service, _ -> new ServiceRouter(instanceId));
    loop.execute(() -> updateRouter(service, router));
    return router;
  }

  /** Returns the instances of {@code service}, or null until they are known. Event loop only. */
  public @Nullable List<Peer> findInstances(String service) {
    ServiceRouter router = routers.get(service);
    if (router == null) {
      var _ = getRouter(service);
      return null;
    }
    return router.findMembers();
  }

  /** Returns the {@link RoutingHash} of a call in this cluster. */
  public long hashRequest(@Nullable Object routingKey, byte[] request) {
    return RoutingHash.hashRequest(routingKey, request, config.store().initialShardCount());
  }

  public void updateConfig(ClusterConfig newConfig) {
    config = newConfig;
    loop.execute(() -> routers.forEach(this::updateRouter));
    loop.execute(this::trackOwnService);
  }

  private void updateRouter(String service, ServiceRouter router) {
    MemberWatch watch = updateWatch(service);
    if (watch == null) {
      ServiceConfig serviceConfig = config.services().get(service);
      List<InstanceConfig> instances =
          serviceConfig == null ? List.of() : serviceConfig.instances();
      setPeers(router, instances.stream().map(this::createPeer).toList());
      router.finishLookup();
    } else if (watch.hasResult()) {
      List<Member> members = watch.findMembers();
      // A healthy instance disproves an empty list.
      if (members != null && !(members.isEmpty() && hasHealthyMember(router))) {
        setPeers(
            router,
            members.stream()
                .filter(watch::isCallable)
                .map(member -> createPeer(member, watch.discovery))
                .sorted(Comparator.comparing(Peer::toString)) // All callers need the same order.
                .toList());
      }
      router.finishLookup();
    }
  }

  private void setPeers(ServiceRouter router, List<Peer> peers) {
    router.setPeers(peers, config.routingSubsetSize(), getLocation());
  }

  private static boolean hasHealthyMember(ServiceRouter router) {
    List<Peer> members = router.findMembers();
    return members != null && members.stream().anyMatch(Peer::checkHealth);
  }

  /** Returns the watch that the cluster file asks for, if any, and ends one that it does not. */
  private @Nullable MemberWatch updateWatch(String service) {
    synchronized (watches) {
      ServiceConfig serviceConfig = config.services().get(service);
      DiscoveryConfig discovery = serviceConfig == null ? null : serviceConfig.discovery();
      MemberWatch watch = watches.get(service);
      if (watch != null && !watch.discovery.equals(discovery)) {
        watch.close();
        watches.remove(service);
      }
      return discovery == null || isClosed
          ? null
          : watches.computeIfAbsent(
              service,
              _ ->
                  new MemberWatch(loop, provider, service, discovery, () -> handleChange(service)));
    }
  }

  private void handleChange(String service) {
    MemberWatch watch = updateWatch(service);
    if (watch == null) {
      return;
    }
    CallerLocation previousLocation = discoveredLocation;
    List<Member> members = watch.findMembers();
    if (members != null && ownInstance != null && ownInstance.service().equals(service)) {
      applyOwnMembers(members);
    }
    boolean hasMoved = !Objects.equals(previousLocation, discoveredLocation);
    routers.forEach(
        (name, router) -> {
          if (hasMoved || name.equals(service)) {
            updateRouter(name, router);
          }
        });
  }

  /** A list without this instance changes nothing. */
  private void applyOwnMembers(List<Member> ownMembers) {
    for (Member member : ownMembers) {
      if (!instanceId.equals(member.id())) {
        continue;
      }
      if (isTerminating != (member.state() == MemberProvider.State.TERMINATING)) {
        isTerminating = !isTerminating;
        terminationListener.run();
      }
      if (member.zone() != null) {
        discoveredLocation =
            estimateLocation(
                Objects.requireNonNullElse(getZone(), member.zone()),
                ownMembers.stream().<@Nullable String>map(Member::zone).toList());
      }
    }
    hasOwnMembers = true;
  }

  private Peer createPeer(Member member, DiscoveryConfig discovery) {
    var peer = new Peer(caller, new Address(member.host(), discovery.linkPort()), member.id());
    peer.setZone(member.zone());
    return peer;
  }

  private Peer createPeer(InstanceConfig instance) {
    var peer = new Peer(caller, instance.linkAddress(), instance.id());
    peer.setZone(instance.zone());
    return peer;
  }

  /** Returns the zone in which this process started, or null. */
  public @Nullable String getZone() {
    return ownInstance == null ? null : ownInstance.zone();
  }

  private CallerLocation getLocation() {
    CallerLocation discovered = discoveredLocation;
    if (discovered != null) {
      return discovered;
    }
    if (ownInstance == null || ownInstance.zone() == null) {
      return CallerLocation.NO_ZONE;
    }
    ServiceConfig service = findOwnService();
    return service == null || service.instances().isEmpty()
        ? new CallerLocation(ownInstance.zone(), 1.0 / Math.max(1, config.zones().getCount()))
        : estimateLocation(ownInstance.zone(), listZones(service));
  }

  private static List<@Nullable String> listZones(ServiceConfig service) {
    return service.instances().stream().<@Nullable String>map(InstanceConfig::zone).toList();
  }

  private CallerLocation estimateLocation(String zone, List<@Nullable String> ownZones) {
    ServiceConfig ownService = findOwnService();
    List<@Nullable String> gatewayZones =
        ownService != null && ownService.entry()
            ? ownZones
            : config.services().values().stream()
                .filter(ServiceConfig::entry)
                .flatMap(service -> listZones(service).stream())
                .toList();
    return CallerLocation.estimateCallShare(zone, ownZones, gatewayZones);
  }

  @Override
  public void close() {
    synchronized (watches) {
      isClosed = true;
      watches.values().forEach(MemberWatch::close);
      watches.clear();
    }
  }
}
