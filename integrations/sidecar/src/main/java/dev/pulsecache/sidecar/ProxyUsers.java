package dev.pulsecache.sidecar;

import com.sun.security.auth.module.UnixSystem;
import dev.pulsecache.http.server.ProblemException;
import java.io.IOException;
import java.net.InetSocketAddress;

/**
 * Authenticates a proxy request that has no context token by the owner of its socket, since the
 * proxy would lend it the sidecar's certificate. Confined to the event loop.
 */
final class ProxyUsers {
  private final long sidecarUserId = new UnixSystem().getUid();
  private final SocketTable sockets;
  private final InetSocketAddress proxyAddress;

  /** {@code sockets} is for the application's address. */
  ProxyUsers(SocketTable sockets, InetSocketAddress proxyAddress) {
    this.sockets = sockets;
    this.proxyAddress = proxyAddress;
  }

  /**
   * Throws unless the client runs as the sidecar's user, or as the one that last listened for the
   * application. While none listens, {@code permitsStartingApplication} accepts every user, since
   * each could also take the port.
   */
  void checkClient(InetSocketAddress clientAddress, boolean permitsStartingApplication) {
    try {
      Long userId = sockets.findClientUserId(clientAddress, proxyAddress);
      if (userId == null || !isPermitted(userId, permitsStartingApplication)) {
        throw new ProblemException(
            403,
            "With security.tls, a request without a context token must come from the user of the sidecar or of its application, on an open socket");
      }
    } catch (IOException e) {
      throw new ProblemException(403, "Cannot identify the client's user: " + e.getMessage());
    }
  }

  private boolean isPermitted(long userId, boolean permitsStartingApplication) throws IOException {
    if (userId == sidecarUserId) {
      return true;
    }
    // An application that stops closes its listener before its requests have finished.
    return (sockets.listListenerUserIds().isEmpty() && permitsStartingApplication)
        || sockets.getLastListenerUserIds().contains(userId);
  }
}
