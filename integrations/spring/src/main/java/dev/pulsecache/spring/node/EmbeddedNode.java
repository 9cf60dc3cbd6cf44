package dev.pulsecache.spring.node;

import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.bridge.EmbeddedInstance;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.determinism.CodePolicy;
import dev.pulsecache.determinism.allowlist.Profile;
import dev.pulsecache.determinism.allowlist.TrustedCalls;
import dev.pulsecache.http.ProcessHost;
import dev.pulsecache.postgres.PostgresTracker;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.spring.method.MethodEndpoint;
import dev.pulsecache.spring.tracking.ThreadState;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.cfg.PackageVersion;

/** The application's {@link ServiceNode} with its event loop, admin server and meters. */
public final class EmbeddedNode implements MeterBinder, AutoCloseable {
  private static final Set<EmbeddedNode> openNodes = ConcurrentHashMap.newKeySet();

  public final CodePolicy codePolicy;
  public final ServiceNode serviceNode;
  public final InstanceConfig instance;

  public final EmbeddedInstance embedded;
  private final ProcessHost host;
  private final List<MeterRegistry> registries = new CopyOnWriteArrayList<>();
  private final Map<String, MethodEndpoint> endpointsByMethodName = new ConcurrentHashMap<>();
  private volatile @Nullable PostgresTracker tracker;

  public EmbeddedNode(PulseProperties properties) throws IOException {
    checkJacksonVersion();
    codePolicy =
        new CodePolicy(
            Profile.SPRING, TrustedCalls.parse(Profile.SPRING, properties.trustedCalls()));
    embedded =
        EmbeddedInstance.start(
            Path.of(properties.clusterFile()), properties.instanceId(), "pulse.instance-id");
    serviceNode = embedded.node();
    instance = embedded.config();
    host = embedded.host();
    registries.add(host.getMeterRegistry());
    openNodes.add(this);
  }

  /** Spring Boot's version replaces the starter's, and its first 4.0 releases have Jackson 3.0. */
  private static void checkJacksonVersion() {
    if (PackageVersion.VERSION.getMinorVersion() == 0
        && PackageVersion.VERSION.getMajorVersion() == 3) {
      throw new IllegalStateException(
          "Pulse Cache needs Jackson 3.1 or later, but found %s; use Spring Boot 4.0.6 or later"
              .formatted(PackageVersion.VERSION));
    }
  }

  public MethodEndpoint getEndpoint(String methodName) {
    return endpointsByMethodName.computeIfAbsent(
        methodName, name -> new MethodEndpoint(this, name, registries));
  }

  public long getTimeoutNs() {
    return serviceNode.getConfig().requestTimeout().toNanos();
  }

  public void dropResults() {
    serviceNode.dropResults();
  }

  /** Like {@link #dropResults}, but inside an instrumented method, which must not fail. */
  public void dropResultsInListener() {
    try {
      ThreadState.callWithState(
          thread ->
              thread.callUnobserved(
                  () -> {
                    dropResults();
                    return true;
                  }));
    } catch (CompletionException | RejectedExecutionException _) {
      // The node has stopped, or the leases of its callers have expired.
    }
  }

  public static void dropResultsOfAllNodes() {
    openNodes.forEach(EmbeddedNode::dropResultsInListener);
  }

  /** Returns why the node has stopped itself, or null. Only a restart recovers from that. */
  public @Nullable Throwable findFailure() {
    CompletableFuture<Void> termination = serviceNode.getTermination();
    return termination.isCompletedExceptionally() ? termination.exceptionNow() : null;
  }

  /** Returns the tracker of the application's database, which is closed with this node. */
  public PostgresTracker createTracker(DataSource dataSource, Set<String> poolSettings) {
    // The thread-bound values that the pool reads are part of the key.
    var newTracker = PostgresTracker.createForTrustedPool(dataSource, poolSettings);
    host.addCloseAction(newTracker::close);
    tracker = newTracker;
    return newTracker;
  }

  public @Nullable PostgresTracker findTracker() {
    return tracker;
  }

  /** Returns a bridge that is closed with this node. */
  public ApplicationBridge createBridge(InetSocketAddress serverAddress) {
    var bridge =
        new ApplicationBridge(
            host.getLoop(), serverAddress, serviceNode.getConfig().requestTimeout());
    host.addCloseAction(bridge::close);
    return bridge;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    registries.add(registry);
    embedded.bindTo(registry);
  }

  @Override
  public void close() {
    host.close();
    openNodes.remove(this);
  }
}
