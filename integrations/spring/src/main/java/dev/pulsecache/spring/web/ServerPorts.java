package dev.pulsecache.spring.web;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.web.server.context.WebServerInitializedEvent;
import org.springframework.context.ApplicationListener;

/** The ports of the JVM's web servers, whose own I/O is the input of no method. Thread-safe. */
public final class ServerPorts
    implements ApplicationListener<WebServerInitializedEvent>, AutoCloseable {
  private static final Set<Integer> allPorts = ConcurrentHashMap.newKeySet();

  private final Set<Integer> ports = ConcurrentHashMap.newKeySet();

  public static boolean isServerConnection(@Nullable Object subject) {
    try {
      return subject instanceof SocketChannel channel
          && channel.getLocalAddress() instanceof InetSocketAddress address
          && allPorts.contains(address.getPort());
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void onApplicationEvent(WebServerInitializedEvent event) {
    ports.add(event.getWebServer().getPort());
    allPorts.addAll(ports);
  }

  @Override
  public void close() {
    allPorts.removeAll(ports);
  }
}
