package dev.pulsecache.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the hosts to which a process connects. Concurrent connections share one lookup. While
 * the name server is slow or failing, they use its last answer; the handshake checks the peer.
 * Thread-safe.
 */
final class HostResolver {
  /** See {@link SystemResolver#resolveHost}. */
  interface Lookup {
    InetAddress resolveHost(String host) throws IOException;
  }

  private static final long FALLBACK_DELAY_NS = 1_000_000_000;
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("pulse-resolver").daemon().factory());

  private final Lookup lookup;
  private final Map<String, CompletableFuture<InetAddress>> latestLookups =
      new ConcurrentHashMap<>();
  private final Map<String, InetAddress> lastAnswers = new ConcurrentHashMap<>();

  HostResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  CompletableFuture<InetAddress> resolveHost(String host, IoLoop loop) {
    CompletableFuture<InetAddress> answer = refreshHost(host);
    InetAddress lastAnswer = lastAnswers.get(host);
    return lastAnswer == null
        ? answer
        : loop.completeOnTimeout(answer.copy(), lastAnswer, FALLBACK_DELAY_NS);
  }

  /** Returns the lookup in progress, or starts one. */
  CompletableFuture<InetAddress> refreshHost(String host) {
    return latestLookups.compute(
        host, (_, latest) -> latest == null || latest.isDone() ? startLookup(host) : latest);
  }

  @Nullable InetAddress findLastAnswer(String host) {
    return lastAnswers.get(host);
  }

  private CompletableFuture<InetAddress> startLookup(String host) {
    try {
      return CompletableFuture.supplyAsync(() -> runLookup(host), THREADS);
    } catch (OutOfMemoryError e) {
      return CompletableFuture.failedFuture(
          new IOException("Cannot start a thread to resolve " + host + ": " + e));
    }
  }

  private InetAddress runLookup(String host) {
    try {
      InetAddress answer = lookup.resolveHost(host);
      lastAnswers.put(host, answer);
      return answer;
    } catch (IOException e) {
      if (e instanceof UnknownHostException) {
        lastAnswers.remove(host);
      }
      return Optional.ofNullable(lastAnswers.get(host))
          .orElseThrow(() -> new CompletionException(e));
    }
  }
}
