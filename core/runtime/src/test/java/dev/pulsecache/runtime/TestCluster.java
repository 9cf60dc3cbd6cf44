package dev.pulsecache.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.Application;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.discovery.Discovery;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.runtime.integration.MemberProvider;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;

/**
 * Service nodes in this JVM, each with its own event loop and loopback address. An instance id is
 * {@code SERVICE-INDEX}.
 */
final class TestCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final String TRACE_CONTEXT = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

  private record Instance(ServiceNode node, IoLoop loop) {}

  private final Map<String, String> hostsById = new LinkedHashMap<>();
  private final Map<String, Instance> instances = new ConcurrentHashMap<>();
  private final Map<String, Object> fields = new HashMap<>();
  final AtomicBoolean failsNextLookup = new AtomicBoolean();
  final AtomicInteger lookupCount = new AtomicInteger();
  final Set<String> unpublishedIds = ConcurrentHashMap.newKeySet();
  private final Set<String> dnsServices = new HashSet<>();
  private final Set<String> removedIds = ConcurrentHashMap.newKeySet();
  private final List<Application> applications = new ArrayList<>();
  private final List<Semaphore> pauses = new ArrayList<>();
  private final String subnet =
      "127."
          + ThreadLocalRandom.current().nextInt(1, 255)
          + "."
          + ThreadLocalRandom.current().nextInt(256)
          + ".";
  private final int port;
  private boolean usesKubernetes;
  private @Nullable List<String> trustedCalls;
  private NodeOptions options =
      NodeOptions.DEFAULT.withMemberProvider(new Discovery(this::resolveName));

  TestCluster() {
    try {
      port = PortAllocator.allocateAddress().port();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    fields.put("store", Map.of("shards", 0));
    fields.put("audit_sample_rate", 0);
    fields.put("request_timeout", "60s");
    fields.put("security", Map.of("allow_plaintext", true));
    // Leases this long do not lapse on a loaded machine, so tests can count handler runs.
    fields.put("lease", Map.of("duration", "120s", "link_timeout", "50s"));
  }

  static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(5)).until(condition);
  }

  void setField(String name, Object value) {
    fields.put(name, value);
    publishConfig();
  }

  void addApplication(Application application) {
    applications.add(application);
  }

  /** Checks the handlers like a user's. By default, they may use latches and counters. */
  void checkHandlers(String... trustedCalls) {
    this.trustedCalls = List.of(trustedCalls);
  }

  void decorateTransports(UnaryOperator<Transport> decorator) {
    options = options.withTransportDecorator(decorator);
  }

  void setClock(Clock clock) {
    options = options.withClock(clock);
  }

  /** Makes every service a Kubernetes Service, whose members come from {@code provider}. */
  void useKubernetes(MemberProvider provider) {
    options = options.withMemberProvider(provider);
    usesKubernetes = true;
  }

  synchronized String getHost(String id) {
    return hostsById.get(id);
  }

  void useDns(String service) {
    dnsServices.add(service);
  }

  <Q, R> void addRead(ReadEndpoint<Q, R> endpoint, Handler<ReadContext, Q, R> handler) {
    applications.add(registry -> registry.addRead(endpoint, handler));
  }

  <Q, R> void addWrite(WriteEndpoint<Q, R> endpoint, Handler<WriteContext, Q, R> handler) {
    applications.add(registry -> registry.addWrite(endpoint, handler));
  }

  /** Lists instances in the cluster file without starting them. */
  synchronized void addInstances(String... ids) {
    for (String id : ids) {
      hostsById.putIfAbsent(id, subnet + (hostsById.size() + 1));
    }
  }

  void start(String... ids) {
    addInstances(ids);
    Application application = target -> applications.forEach(part -> part.register(target));
    var registry =
        trustedCalls == null
            ? ApplicationRegistry.load(application, Map.of())
            : ApplicationRegistry.loadChecked(application, Map.of(), trustedCalls);
    for (String id : ids) {
      var address = new Address(hostsById.get(id), port);
      var loop = new EpollLoop(id);
      try {
        var instance = new InstanceConfig(id, getService(id), address, address, null);
        instances.put(
            id,
            new Instance(
                ServiceNode.start(loop, createConfig(), instance, registry, options), loop));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    publishConfig();
  }

  void stop(String id) {
    Instance instance = instances.remove(id);
    instance.node.close();
    instance.loop.close();
  }

  /** Removes an instance from the cluster file and from DNS, and leaves it running. */
  void removeMember(String id) {
    removedIds.add(id);
    publishConfig();
  }

  /** Like {@link #removeMember}, but does not wait for the event loops. */
  void startRemoval(String id) {
    removedIds.add(id);
    sendConfig();
  }

  /** Blocks the instance's event loop, as a stopped process would, until the result is run. */
  Runnable pause(String id) {
    var paused = new Semaphore(0);
    var resumed = new Semaphore(0);
    pauses.add(resumed);
    instances
        .get(id)
        .loop
        .execute(
            () -> {
              paused.release();
              resumed.acquireUninterruptibly();
            });
    paused.acquireUninterruptibly();
    return resumed::release;
  }

  IoLoop getLoop(String id) {
    return instances.get(id).loop;
  }

  ServiceNode getNode(String id) {
    return instances.get(id).node;
  }

  long getRunCount(String id, Endpoint<?, ?> endpoint) {
    Instance instance = instances.get(id);
    return instance
        .loop
        .submit(instance.node.findEndpoint(endpoint.getName())::getHandlerRunCount)
        .join();
  }

  /** Returns the handler runs on all instances. */
  long getRunCount(Endpoint<?, ?> endpoint) {
    return instances.keySet().stream()
        .filter(id -> getService(id).equals(endpoint.getService()))
        .mapToLong(id -> getRunCount(id, endpoint))
        .sum();
  }

  /** Sends a client request to instance 0 of the endpoint's service, as the HTTP gateway does. */
  <Q> CompletableFuture<Outcome> invoke(Endpoint<Q, ?> endpoint, Q request, Duration timeout) {
    ServiceNode node = getNode(endpoint.getService() + "-0");
    HostedEndpoint hosted = node.findEndpoint(endpoint.getName());
    var key = new CallKey(endpoint.getName(), endpoint.getRequestCodec().encode(request));
    Outcome hit = hosted.isWrite() ? null : node.findHit(hosted, key);
    if (hit != null) {
      return CompletableFuture.completedFuture(hit);
    }
    var outcome = new CompletableFuture<Outcome>();
    node.invoke(hosted, key, timeout.toNanos(), TRACE_CONTEXT, outcome::complete);
    return outcome;
  }

  <Q> CompletableFuture<Outcome> invoke(Endpoint<Q, ?> endpoint, Q request) {
    return invoke(endpoint, request, TIMEOUT);
  }

  <Q> Status getStatus(Endpoint<Q, ?> endpoint, Q request) {
    return invoke(endpoint, request).join().status();
  }

  @CanIgnoreReturnValue
  <Q, R> R call(Endpoint<Q, R> endpoint, Q request) {
    return decodeResponse(endpoint, invoke(endpoint, request));
  }

  static <R> R decodeResponse(Endpoint<?, R> endpoint, CompletableFuture<Outcome> future) {
    Outcome outcome = future.join();
    assertThat(outcome.status()).as(() -> new String(outcome.body(), UTF_8)).isEqualTo(Status.OK);
    return endpoint.getResponseCodec().decode(outcome.body());
  }

  /**
   * Revokes the instance's results and waits for every acknowledgement, as a write barrier does.
   */
  void invalidate(String id) {
    getNode(id).clearCache(_ -> true).join();
    waitUntil(() -> getNode(id).getStats().join().revokingResultCount() == 0);
  }

  private void sendConfig() {
    ClusterConfig config = createConfig();
    instances.values().forEach(instance -> instance.node.updateConfig(config));
  }

  private void publishConfig() {
    sendConfig();
    instances.values().forEach(instance -> instance.loop.submit(() -> true).join());
  }

  private ClusterConfig createConfig() {
    Map<String, List<Object>> members = new HashMap<>();
    Map<String, String> memberHostsById = new LinkedHashMap<>(hostsById);
    memberHostsById.keySet().removeAll(removedIds);
    memberHostsById.forEach(
        (id, host) ->
            members
                .computeIfAbsent(getService(id), _ -> new ArrayList<>())
                .add(Map.of("id", id, "link", host + ":" + port, "admin", host + ":1")));
    Map<String, Object> services = new HashMap<>();
    members.forEach(
        (service, list) ->
            services.put(
                service,
                dnsServices.contains(service)
                    ? Map.of("dns", Map.of("name", service, "link_port", port, "admin_port", 1))
                    : usesKubernetes
                        ? Map.of(
                            "kubernetes",
                            Map.of(
                                "namespace",
                                "test",
                                "name",
                                service,
                                "link_port",
                                port,
                                "admin_port",
                                1))
                        : Map.of("instances", list)));
    fields.put("services", services);
    return ClusterFile.of(fields).getConfig();
  }

  /** Lists the running instances, as a headless service does. */
  private synchronized List<InetAddress> resolveName(String service) {
    lookupCount.incrementAndGet();
    if (failsNextLookup.getAndSet(false)) {
      throw new OutOfMemoryError("injected");
    }
    return instances.keySet().stream()
        .filter(id -> getService(id).equals(service) && !removedIds.contains(id))
        .filter(id -> !unpublishedIds.contains(id))
        .map(id -> InetAddress.ofLiteral(hostsById.get(id)))
        .toList();
  }

  private static String getService(String id) {
    return id.substring(0, id.lastIndexOf('-'));
  }

  @Override
  public void close() {
    pauses.forEach(Semaphore::release);
    List.copyOf(instances.keySet()).forEach(this::stop);
  }
}
