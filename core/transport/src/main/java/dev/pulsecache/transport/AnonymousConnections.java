package dev.pulsecache.transport;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The TLS connections of one listener that anyone could have opened: those without a completed
 * handshake, and those without the certificate that the listener asks for. At its limit, the
 * listener replaces the oldest, so that they cannot keep members and probes out. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class AnonymousConnections {
  private final ClientPolicy policy;

  @GuardedBy("this")
  private final SequencedSet<Channel> channels = new LinkedHashSet<>();

  AnonymousConnections(ClientPolicy policy) {
    this.policy = policy;
  }

  synchronized void addConnection(Channel channel, SslHandler tls) {
    channels.add(channel);
    channel.closeFuture().addListener(_ -> removeConnection(channel));
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.isSuccess()
                  && (policy == ClientPolicy.ANONYMOUS || ChannelFactory.hasPeerCertificate(tls))) {
                removeConnection(channel);
              }
            });
  }

  /** Closes the oldest connection, if there is one. On that one's loop, it is closed on return. */
  void closeOldest() {
    Channel oldest = pollOldest();
    ChannelHandlerContext tlsContext =
        oldest == null ? null : oldest.pipeline().context(SslHandler.class);
    if (tlsContext != null) {
      tlsContext.close(); // Skips the handler, which would wait until its last record is sent.
    }
  }

  private synchronized @Nullable Channel pollOldest() {
    return channels.isEmpty() ? null : channels.removeFirst();
  }

  private synchronized void removeConnection(Channel channel) {
    channels.remove(channel);
  }
}
