package dev.pulsecache.inmemory;

import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import dev.pulsecache.transport.LinkSettings;
import dev.pulsecache.transport.LinkStatistics;
import dev.pulsecache.transport.Transport;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The links of a {@link InMemoryProcess}. Addresses are compared as text and never resolved. */
final class InMemoryTransport implements Transport {
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  final InMemoryProcess process;
  final String clusterName;
  final String instanceId;
  final LinkSettings settings;

  /** Null unless this transport listens. */
  @Nullable Function<Link, LinkListener> acceptor;

  private final LinkStatistics statistics = new LinkStatistics();
  private final Set<InMemoryLink> openLinks = new LinkedHashSet<>();

  InMemoryTransport(
      InMemoryProcess process, String clusterName, String instanceId, LinkSettings settings) {
    this.process = process;
    this.clusterName = clusterName;
    this.instanceId = instanceId;
    this.settings = settings;
  }

  @Override
  public InetSocketAddress listen(
      InetSocketAddress address, Function<Link, LinkListener> newAcceptor) throws IOException {
    var listeners = process.simulation.listeners;
    int port = address.getPort() == 0 ? FIRST_EPHEMERAL_PORT + listeners.size() : address.getPort();
    var bound = InetSocketAddress.createUnresolved(address.getHostString(), port);
    InMemoryTransport previous = listeners.get(formatAddress(bound));
    if (previous != null && previous.acceptor != null) {
      throw new BindException("Cannot listen on " + formatAddress(bound) + ": address in use");
    }
    acceptor = newAcceptor;
    listeners.put(formatAddress(bound), this);
    return bound;
  }

  @Override
  public Link connect(
      InetSocketAddress address, @Nullable String expectedPeerId, LinkListener listener) {
    process.loop.checkInEventLoop();
    String addressText = formatAddress(address);
    var link = new InMemoryLink(this, Objects.requireNonNullElse(expectedPeerId, addressText));
    link.connect(process.simulation.listeners.get(addressText), expectedPeerId, listener);
    return link;
  }

  private static String formatAddress(InetSocketAddress address) {
    return address.getHostString() + ":" + address.getPort();
  }

  void addLink(InMemoryLink link) {
    openLinks.add(link);
    statistics.addOpenLinks(1);
  }

  void removeLink(InMemoryLink link) {
    openLinks.remove(link);
    statistics.addOpenLinks(-1);
  }

  Stream<InMemoryProcess> streamCallees() {
    return openLinks.stream().map(InMemoryLink::findCallee).filter(Objects::nonNull);
  }

  /** Does what the kernel does when the process dies. */
  void resetLinks() {
    acceptor = null;
    openLinks.forEach(InMemoryLink::sendReset);
    openLinks.clear();
  }

  @Override
  public IoLoop getLoop() {
    return process.loop;
  }

  @Override
  public LinkStatistics getStatistics() {
    return statistics;
  }

  @Override
  public void stopListening() {
    acceptor = null;
  }

  @Override
  public void close() {
    process.loop.runUnlessStopped(
        () -> {
          stopListening();
          List.copyOf(openLinks).forEach(link -> link.close("process is stopping"));
        });
  }
}
