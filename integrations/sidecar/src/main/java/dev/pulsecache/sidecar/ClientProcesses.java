package dev.pulsecache.sidecar;

import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.sidecar.ListeningSockets.Listener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Samples the processes that send outbound requests. Behind another proxy, such as nginx, they are
 * the application, although they hold no listening socket of its port. Thread-safe.
 */
final class ClientProcesses implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_NS = 1_000_000_000;
  private static final long LOOKUP_TIMEOUT_MS = 1000;

  private final InetSocketAddress proxyAddress;
  private final ListeningSockets sockets;
  private final Set<ProcessHandle> watchedProcesses = ConcurrentHashMap.newKeySet();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("pulse-client-processes").daemon().factory());

  /** Confined to the event loop. */
  private CompletableFuture<Optional<ProcessHandle>> lastLookup =
      CompletableFuture.completedFuture(Optional.empty());

  private volatile long nextSampleNs = System.nanoTime();
  private volatile Set<String> listenerPids = Set.of();

  ClientProcesses(InetSocketAddress proxyAddress) throws IOException {
    this.proxyAddress = proxyAddress;
    this.sockets = new ListeningSockets(proxyAddress);
  }

  /** Makes the next request a sample, whose lookup inspects {@code pids} first. */
  void restartSampling(Set<String> pids) {
    listenerPids = pids;
    nextSampleNs = System.nanoTime();
  }

  /**
   * Call it on the event loop, and respond to {@code client} once the future completes, so that its
   * socket stays open. A process that ends within the request, such as curl, is not watched.
   */
  CompletableFuture<?> sampleClient(RequestContext context, InetSocketAddress client) {
    long nowNs = System.nanoTime();
    if (context.isDetached() || nowNs - nextSampleNs < 0 || !lastLookup.isDone()) {
      return CompletableFuture.completedFuture(null);
    }
    nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
    var lookup = CompletableFuture.supplyAsync(() -> findOwner(client), executor);
    lastLookup = lookup;
    context.closeActions.add(
        () -> {
          var _ =
              lookup.thenAccept(
                  owner -> owner.filter(ProcessHandle::isAlive).ifPresent(watchedProcesses::add));
        });
    return lookup
        .exceptionally(_ -> Optional.empty())
        .completeOnTimeout(Optional.empty(), LOOKUP_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns whether a watched process has exited since the previous call. */
  boolean pollExits() {
    return watchedProcesses.removeIf(process -> !process.isAlive());
  }

  @Override
  public void close() {
    executor.close();
    try {
      sockets.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<ProcessHandle> findOwner(InetSocketAddress client) {
    Listener socket;
    try {
      socket = sockets.findClientSocket(client, proxyAddress);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (socket == null) {
      return Optional.empty();
    }
    var holders = new ApplicationProcesses(Set.of(socket));
    Predicate<ProcessHandle> isOwner = process -> holders.holdsSocket(Long.toString(process.pid()));
    return Stream.concat(
            watchedProcesses.stream(),
            listenerPids.stream().flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream()))
        .filter(isOwner)
        .findFirst()
        .or(
            () ->
                ProcessHandle.allProcesses()
                    .sorted(Comparator.reverseOrder())
                    .filter(isOwner)
                    .findFirst());
  }
}
