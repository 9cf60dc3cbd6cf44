package dev.pulsecache.sidecar;

import com.sun.security.auth.module.UnixSystem;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;

/**
 * Authenticates a proxy request that has no context token by the owner of its socket, since the
 * proxy would lend it the sidecar's certificate. Confined to the event loop.
 */
final class ProxyUsers implements AutoCloseable {
  private final long sidecarUserId = new UnixSystem().getUid();
  private final ListeningSockets applicationSockets;
  private final InetSocketAddress proxyAddress;

  ProxyUsers(InetSocketAddress applicationAddress, InetSocketAddress proxyAddress)
      throws IOException {
    this.applicationSockets = new ListeningSockets(applicationAddress);
    this.proxyAddress = proxyAddress;
  }

  /**
   * Throws unless the client runs as the sidecar's user, or as the one that listens for the
   * application.
   */
  void checkClient(HttpExchange exchange) {
    try {
      var socket = applicationSockets.findClientSocket(exchange.getClientAddress(), proxyAddress);
      if (socket == null
          || (socket.userId() != sidecarUserId
              && applicationSockets.listListeners().stream()
                  .noneMatch(listener -> listener.userId() == socket.userId()))) {
        throw new ProblemException(
            403,
            "With security.tls, a request without a context token must come from the user of the sidecar or of its application, on an open socket");
      }
    } catch (IOException e) {
      throw new ProblemException(403, "Cannot identify the client's user: " + e.getMessage());
    }
  }

  @Override
  public void close() {
    try {
      applicationSockets.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
