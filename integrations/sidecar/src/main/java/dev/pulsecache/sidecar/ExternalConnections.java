package dev.pulsecache.sidecar;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bridge.ApplicationClient;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.http.client.ConnectionPool;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** The connection pools of the outside hosts that are in use. Confined to the event loop. */
final class ExternalConnections {
  /** Below the keep-alive timeouts of common servers, so a write does not race with their close. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(4);

  /** The URL decides on TLS, and no outside host is shown the cluster's certificate. */
  private static final ClusterConfig OUTSIDE_POLICY =
      ClusterFile.parse("security: {allow_plaintext: true}").getConfig();

  /**
   * One server.
   *
   * @param host the name that the server's certificate must have
   * @param tlsContext null for plaintext
   */
  record Destination(String host, InetSocketAddress address, @Nullable SSLContext tlsContext) {}

  private static final class Entry {
    final ConnectionPool pool;
    int userCount;
    long lastReleaseNs;

    Entry(ConnectionPool pool) {
      this.pool = pool;
    }
  }

  private final IoLoop loop;
  private final Map<Destination, Entry> entries = new HashMap<>();

  /** Callable on any thread. The pools end with {@code loop}. */
  ExternalConnections(IoLoop loop) {
    this.loop = loop;
    loop.scheduleWithFixedDelay(this::closeUnusedPools, IDLE_TIMEOUT.toNanos());
  }

  /** The pool stays open until {@link #releasePool}. */
  ConnectionPool acquirePool(Destination destination) {
    Entry entry = entries.computeIfAbsent(destination, _ -> new Entry(createPool(destination)));
    entry.userCount++;
    return entry.pool;
  }

  void releasePool(Destination destination) {
    Entry entry = requireNonNull(entries.get(destination));
    entry.userCount--;
    entry.lastReleaseNs = System.nanoTime();
  }

  private ConnectionPool createPool(Destination destination) {
    SSLContext tlsContext = destination.tlsContext();
    ChannelCustomizer customizer =
        tlsContext == null
            ? ChannelCustomizer.NONE
            : channel -> channel.pipeline().addLast(createTlsHandler(tlsContext, destination));
    return new ConnectionPool(
        loop,
        ChannelFactory.create(OUTSIDE_POLICY, customizer),
        destination.address(),
        IDLE_TIMEOUT,
        ApplicationClient.MAX_BODY_BYTES,
        () -> Integer.MAX_VALUE);
  }

  private static SslHandler createTlsHandler(SSLContext context, Destination destination) {
    SSLEngine engine = context.createSSLEngine(destination.host(), destination.address().getPort());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return new SslHandler(engine);
  }

  private void closeUnusedPools() {
    long nowNs = System.nanoTime();
    for (var iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (entry.userCount == 0 && nowNs - entry.lastReleaseNs > IDLE_TIMEOUT.toNanos()) {
        iterator.remove();
        entry.pool.close();
      }
    }
  }
}
