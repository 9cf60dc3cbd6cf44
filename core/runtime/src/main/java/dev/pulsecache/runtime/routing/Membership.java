package dev.pulsecache.runtime.routing;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.DnsConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.Peer;
import dev.pulsecache.runtime.call.Router;
import dev.pulsecache.transport.GuardedTask;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each service's router in step with the cluster file and with DNS. Thread-safe. A service is
 * tracked from this instance's first call to it. Views need not agree between instances, because
 * any instance may execute any call.
 */
public final class Membership implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Membership.class);
  private static final Duration DNS_INTERVAL = Duration.ofSeconds(1);

  /** A name server that is starting may briefly deny a name, which must not stop all traffic. */
  private static final int EMPTY_LOOKUPS_BEFORE_REMOVAL = 5;

  private final IoLoop loop;
  private final Caller caller;
  private final String instanceId;
  private final @Nullable InstanceConfig ownInstance;
  private final NameResolver resolver;
  private final Map<String, ServiceRouter> routers = new ConcurrentHashMap<>();
  private final Map<String, Thread> dnsThreads = new ConcurrentHashMap<>();
  private volatile ClusterConfig config;
  private volatile boolean isClosed;

  /** {@code ownInstance} is null for a client, which belongs to no service and has no zone. */
  public Membership(
      IoLoop loop,
      Caller caller,
      String instanceId,
      @Nullable InstanceConfig ownInstance,
      NameResolver resolver,
      ClusterConfig config) {
    this.loop = loop;
    this.caller = caller;
    this.instanceId = instanceId;
    this.ownInstance = ownInstance;
    this.resolver = resolver;
    this.config = config;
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
  }

  private void updateRouter(String service, ServiceRouter router) {
    ServiceConfig serviceConfig = config.services().get(service);
    if (serviceConfig != null && serviceConfig.dns() != null) {
      dnsThreads.computeIfAbsent(
          service,
          _ ->
              GuardedTask.startPolling(
                  "pulse-dns-" + service,
                  new DnsPoll(service, router),
                  DNS_INTERVAL,
                  () -> isClosed));
      return;
    }
    List<InstanceConfig> instances = serviceConfig == null ? List.of() : serviceConfig.instances();
    router.setPeers(
        instances.stream().map(this::createPeer).toList(),
        config.routingSubsetSize(),
        getLocation());
    router.finishLookup();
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
    if (ownInstance == null || ownInstance.zone() == null) {
      return CallerLocation.NO_ZONE;
    }
    ServiceConfig service = config.services().get(ownInstance.service());
    long zoneCount =
        service == null || service.instances().isEmpty()
            ? config.zones().getCount()
            : service.instances().stream().map(InstanceConfig::zone).distinct().count();
    return new CallerLocation(ownInstance.zone(), (int) Math.max(1, zoneCount));
  }

  /** A failed lookup keeps the previous addresses, so a DNS outage does not stop traffic. */
  private final class DnsPoll implements Runnable {
    private final String service;
    private final ServiceRouter router;
    private boolean hasFailed;
    private int emptyLookupCount;

    DnsPoll(String service, ServiceRouter router) {
      this.service = service;
      this.router = router;
    }

    @Override
    public void run() {
      DnsConfig dns = findDnsConfig(service);
      try {
        if (dns != null) {
          List<Peer> peers =
              resolver.resolve(dns.name()).stream()
                  .distinct()
                  .map(
                      host ->
                          new Peer(
                              caller, new Address(host.getHostAddress(), dns.linkPort()), null))
                  .sorted(Comparator.comparing(Peer::toString)) // All callers need the same order.
                  .toList();
          emptyLookupCount = peers.isEmpty() ? emptyLookupCount + 1 : 0;
          boolean isConfirmed =
              !peers.isEmpty() || emptyLookupCount >= EMPTY_LOOKUPS_BEFORE_REMOVAL;
          if (emptyLookupCount == 1) {
            logger.warn("The name {} of service {} has no address", dns.name(), service);
          }
          loop.execute(
              () -> {
                if (isConfirmed
                    && dns.equals(findDnsConfig(service))
                    && !(peers.isEmpty() && hasHealthyMember())) {
                  router.setPeers(peers, config.routingSubsetSize(), getLocation());
                }
              });
        }
        hasFailed = false;
      } catch (IOException e) {
        if (!hasFailed) {
          logger.warn("Cannot resolve the instances of service {}: {}", service, e.getMessage());
        }
        hasFailed = true;
      } finally {
        loop.execute(router::finishLookup);
      }
    }

    /** Such an instance disproves an answer without addresses. Event loop only. */
    private boolean hasHealthyMember() {
      List<Peer> members = router.findMembers();
      return members != null && members.stream().anyMatch(Peer::checkHealth);
    }
  }

  private @Nullable DnsConfig findDnsConfig(String service) {
    ServiceConfig serviceConfig = config.services().get(service);
    return serviceConfig == null ? null : serviceConfig.dns();
  }

  @Override
  public void close() {
    isClosed = true;
    dnsThreads.values().forEach(LockSupport::unpark);
  }
}
