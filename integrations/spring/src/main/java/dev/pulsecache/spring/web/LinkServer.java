package dev.pulsecache.spring.web;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.config.Address;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.api.HttpService;
import dev.pulsecache.spring.client.Credentials;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.TracingIds;
import dev.pulsecache.spring.tracking.TrackingScope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.context.SmartLifecycle;
import org.springframework.core.env.Environment;

/**
 * Serves other services' requests by forwarding them to the embedded web server, so that they pass
 * every servlet filter. It starts after that server and drains before it.
 */
public final class LinkServer implements SmartLifecycle {
  final Credentials credentials;
  private final EmbeddedNode node;
  private final Environment environment;
  private final Map<IntegrationContext, TrackingScope> readScopes = new ConcurrentHashMap<>();
  private volatile boolean isStopping;
  private volatile @Nullable ApplicationBridge bridge;

  public LinkServer(EmbeddedNode node, Environment environment, Credentials credentials) {
    this.credentials = credentials;
    this.node = node;
    this.environment = environment;
  }

  /** Returns the scope of the forwarded read that {@code token} names, or null. */
  @Nullable TrackingScope findScope(String token) {
    IntegrationContext context = bridge == null ? null : bridge.findContext(token);
    return context == null ? null : readScopes.get(context);
  }

  /** Returns whether {@code token} names a forwarded read or write that is in progress. */
  boolean isActiveToken(String token) {
    return bridge != null && bridge.findContext(token) != null;
  }

  boolean isStopping() {
    return isStopping;
  }

  boolean hasOwnPrefix(String token) {
    return bridge != null && bridge.hasOwnPrefix(token);
  }

  @Override
  public void start() {
    Integer port = environment.getProperty("local.server.port", Integer.class);
    if (port == null) {
      return; // An application without a web server only makes calls.
    }
    var address =
        new InetSocketAddress(environment.getProperty("server.address", "127.0.0.1"), port);
    if (address.getAddress().isAnyLocalAddress()) {
      address = Address.ofLoopback(port).toSocketAddress();
    }
    bridge = node.createBridge(address);
    bridge.addEndpoints(
        node.serviceNode,
        HttpService.of(node.instance.service()),
        this::observeRead,
        context -> requireNonNull(readScopes.get(context)).isCacheable);
    try {
      node.serviceNode.listen(node.instance.linkAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private HttpMessage observeRead(IntegrationContext context, Supplier<HttpMessage> forwarding) {
    var scope = new TrackingScope(context, node.codePolicy, /* isCacheable= */ false);
    readScopes.put(context, scope);
    try {
      HttpMessage response = forwarding.get();
      List<String> ids = new ArrayList<>(scope.filterIds);
      ids.addAll(TracingIds.parseIds(context.getTraceContext()));
      if (scope.isCacheable && TracingIds.containsAny(HttpMessage.CODEC.encode(response), ids)) {
        scope.markUncacheable(MissCause.TRACING_ID);
      }
      scope.finalCheck.run();
      return response;
    } finally {
      readScopes.remove(context);
      if (!scope.isCacheable) {
        scope.markUncacheable(MissCause.NOT_CACHEABLE_AT_CALLERS);
      }
      MissCause cause = scope.close();
      if (cause != null) {
        context.markUnsaved(cause.reason());
        if (cause.reason().isShareable()) {
          // Observation ends at the first cause, so any input may have followed it.
          context.markUnsaved(UnsavedReason.UNTRACKED_INPUT);
        }
      }
      scope.causeListener.accept(cause);
    }
  }

  @Override
  public void stop() {
    isStopping = true;
    node.serviceNode.drain().join();
  }

  /** Lets {@code spring.lifecycle.timeout-per-shutdown-phase} bound the drain. */
  @Override
  public void stop(Runnable callback) {
    isStopping = true;
    var _ = node.serviceNode.drain().thenRun(callback);
  }

  /** Spring stops only a running bean, so an unready instance must count as running. */
  @Override
  public boolean isRunning() {
    return bridge != null && !isStopping && !node.serviceNode.getTermination().isDone();
  }

  /** A drained node cannot start again. */
  @Override
  public boolean isPauseable() {
    return false;
  }
}
