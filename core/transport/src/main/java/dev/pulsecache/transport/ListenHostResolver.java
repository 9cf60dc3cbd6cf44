package dev.pulsecache.transport;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves a host name on which this process listens. An orchestrator publishes that name after it
 * has started the process, so at first it may have no address, or that of the previous process.
 */
final class ListenHostResolver {
  /** Twice the time for which the name server of Kubernetes caches an answer by default. */
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final Logger logger = LoggerFactory.getLogger(ListenHostResolver.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  private ListenHostResolver() {}

  /** Blocks until {@code host} resolves to a local address, for at most {@code timeout}. */
  static InetAddress awaitLocalAddress(String host, HostResolver.Lookup lookup, Duration timeout)
      throws IOException {
    long startNs = System.nanoTime();
    for (int attemptIndex = 0; ; attemptIndex++) {
      try {
        return requireLocalAddress(lookup.resolveHost(host));
      } catch (IOException e) {
        if (System.nanoTime() - startNs >= timeout.toNanos()) {
          throw new IOException(
              "Cannot listen on %s after %d s: %s"
                  .formatted(host, timeout.toSeconds(), e.getMessage()),
              e);
        }
        if (attemptIndex == 0) {
          logger.warn(
              "Waiting up to {} s until {} resolves to a local address: {}",
              timeout.toSeconds(),
              host,
              e.getMessage());
        }
      }
      try {
        Thread.sleep(RETRY_INTERVAL);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while resolving " + host);
      }
    }
  }

  private static InetAddress requireLocalAddress(InetAddress address) throws IOException {
    try (var socket = new Socket()) {
      socket.bind(new InetSocketAddress(address, 0));
      return address;
    } catch (BindException e) {
      throw new IOException(address.getHostAddress() + ": " + e.getMessage(), e);
    }
  }
}
