package dev.pulsecache.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the hosts to which a process connects. Concurrent connections share one lookup. While
 * the name server is slow or failing, and for a minute after it starts to deny the name, they use
 * its last answer; the handshake checks the peer. Thread-safe.
 */
final class HostResolver {
  /** See {@link SystemResolver#resolveHost}. */
  interface Lookup {
    InetAddress resolveHost(String host) throws IOException;
  }

  private static final long FALLBACK_DELAY_NS = 1_000_000_000;
  private static final long DENIAL_TIMEOUT_NS = 60_000_000_000L;
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("pulse-resolver").daemon().factory());

  private final Lookup lookup;
  private final Map<String, CompletableFuture<InetAddress>> latestLookups =
      new ConcurrentHashMap<>();
  private final Map<String, InetAddress> lastAnswers = new ConcurrentHashMap<>();

  /** By host. Unlike a last answer, it is no evidence of where the name leads. */
  private final Map<String, Denial> denials = new ConcurrentHashMap<>();

  private record Denial(InetAddress previousAnswer, long startNs) {}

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
      denials.remove(host);
      return answer;
    } catch (IOException e) {
      InetAddress lastAnswer = lastAnswers.get(host);
      if (lastAnswer != null) {
        if (e instanceof UnknownHostException) {
          denials.put(host, new Denial(lastAnswer, System.nanoTime()));
          lastAnswers.remove(host);
        }
        return lastAnswer;
      }
      Denial denial = denials.get(host);
      if (denial != null && System.nanoTime() - denial.startNs() < DENIAL_TIMEOUT_NS) {
        return denial.previousAnswer();
      }
      throw new CompletionException(e);
    }
  }
}
