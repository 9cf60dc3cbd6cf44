package dev.pulsecache.launcher;

import dev.pulsecache.http.DrainRoutes;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.sidecar.Sidecar;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** The waits of a drain for parties that the process cannot ask. See journal/containers.md. */
final class DrainDelays {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration BALANCER_IDLE_DURATION = Duration.ofSeconds(1);

  /** With the HTTP server's own drain, this stays below the timeout of the process's drain. */
  private static final Duration BALANCER_TIMEOUT = Duration.ofSeconds(5);

  /** An application that got its signal with the sidecar has closed its listener by then. */
  private static final Duration LISTENER_CLOSE_DELAY = Duration.ofMillis(500);

  private static final Duration APPLICATION_IDLE_DURATION = Duration.ofSeconds(5);
  private static final Duration APPLICATION_TIMEOUT = Duration.ofSeconds(20);

  private DrainDelays() {}

  /**
   * Completes when the load balancer has stopped sending requests. One that it sent later could
   * race the close of the listener or of an idle connection.
   */
  static CompletableFuture<?> awaitDeregistration(ServiceNode node) {
    return runInBackground(
        () ->
            waitUntilIdle(
                () -> DrainRoutes.countRequests(node), BALANCER_IDLE_DURATION, BALANCER_TIMEOUT));
  }

  /**
   * Completes when an application that is shutting down has stopped using the outbound proxy. Its
   * process is invisible from another container. One that still listens is not shutting down.
   */
  static CompletableFuture<?> awaitApplication(Sidecar sidecar, CompletableFuture<?> inboundDrain) {
    long startNs = System.nanoTime();
    var delay = runInBackground(() -> LockSupport.parkNanos(LISTENER_CLOSE_DELAY.toNanos()));
    return CompletableFuture.allOf(inboundDrain, delay)
        .thenCompose(
            _ ->
                runInBackground(
                    () -> {
                      while (sidecar.isApplicationStopping(APPLICATION_IDLE_DURATION)
                          && System.nanoTime() - startNs < APPLICATION_TIMEOUT.toNanos()) {
                        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                      }
                    }));
  }

  /** Blocks until {@code counter} has not changed for {@code idleDuration}, or for the timeout. */
  private static void waitUntilIdle(LongSupplier counter, Duration idleDuration, Duration timeout) {
    long startNs = System.nanoTime();
    long changeNs = startNs;
    long count = counter.getAsLong();
    for (long nowNs = startNs;
        nowNs - changeNs < idleDuration.toNanos() && nowNs - startNs < timeout.toNanos(); ) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      nowNs = System.nanoTime();
      long previousCount = count;
      count = counter.getAsLong();
      if (count != previousCount) {
        changeNs = nowNs;
      }
    }
  }

  private static CompletableFuture<?> runInBackground(Runnable task) {
    return CompletableFuture.runAsync(
        task, Thread.ofPlatform().name("pulse-drain").daemon()::start);
  }
}
