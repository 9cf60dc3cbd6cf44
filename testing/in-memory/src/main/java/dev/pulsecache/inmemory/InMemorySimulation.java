package dev.pulsecache.inmemory;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs processes in simulated time. One thread, the <i>driver</i>, calls its methods; time passes
 * only inside the {@code run} methods.
 *
 * <p>Time advances in windows no longer than the network's latency. No message that is sent in a
 * window reaches another host in it, so hosts run in parallel, and the outcome depends on the seed
 * but not on the thread count (conservative synchronization). The driver's actions, such as faults,
 * run between windows.
 *
 * <p>Handlers need {@code --add-opens java.base/java.lang=ALL-UNNAMED}, without which their virtual
 * threads cannot run on the simulated loops.
 */
public final class InMemorySimulation implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(InMemorySimulation.class);

  final CostModel costs;

  /** The newest transport that has listened on each {@code host:port}. */
  final Map<String, InMemoryTransport> listeners = new ConcurrentHashMap<>();

  private final SplittableRandom random;
  private final WindowRunner windowRunner;
  private final List<SimulatedHost> hosts = new ArrayList<>();
  private final List<InMemoryProcess> processes = new ArrayList<>();
  private final TreeMap<Long, List<Runnable>> actionsByTimeNs = new TreeMap<>();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private volatile long timeNs;

  public InMemorySimulation(long seed, CostModel costs, int threadCount) {
    this.costs = costs;
    this.random = new SplittableRandom(seed);
    this.windowRunner = new WindowRunner(threadCount);
  }

  public SimulatedHost createHost(HostCapacity capacity) {
    hosts.add(new SimulatedHost(this, capacity, random.split()));
    return hosts.getLast();
  }

  /** Creates a process on a {@linkplain HostCapacity#ofDedicatedHost dedicated} host. */
  public InMemoryProcess createProcess(String id) {
    return createProcess(id, createHost(HostCapacity.ofDedicatedHost(1)));
  }

  public InMemoryProcess createProcess(String id, SimulatedHost host) {
    processes.add(new InMemoryProcess(this, host, id, processes.size(), random.split()));
    return processes.getLast();
  }

  public long getTimeNs() {
    return timeNs;
  }

  /** Runs {@code action} on the driver, between two windows. It must not call a run method. */
  public void scheduleAction(Runnable action, long delayNs) {
    actionsByTimeNs.computeIfAbsent(timeNs + delayNs, _ -> new ArrayList<>()).add(action);
  }

  /** Runs {@code action} on the driver now and after every {@code intervalNs}. */
  public void repeatAction(Runnable action, long intervalNs) {
    action.run();
    scheduleAction(() -> repeatAction(action, intervalNs), intervalNs);
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until {@code future} is done, which must happen within {@code timeout}, and joins it. */
  @CanIgnoreReturnValue
  public <T extends @Nullable Object> T runUntilDone(
      CompletableFuture<T> future, Duration timeout) {
    if (!runUntil(future::isDone, timeout)) {
      throw new IllegalStateException("the future was not done after a simulated " + timeout);
    }
    return future.join();
  }

  /** Runs until {@code condition} holds after a window, or else for {@code timeout}: then false. */
  @CanIgnoreReturnValue
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long endNs = timeNs + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      long nextActionNs = actionsByTimeNs.isEmpty() ? Long.MAX_VALUE : actionsByTimeNs.firstKey();
      if (nextActionNs <= timeNs) {
        actionsByTimeNs.pollFirstEntry().getValue().forEach(Runnable::run);
      } else if (timeNs < endNs) {
        runWindow(Math.min(endNs, nextActionNs));
      } else {
        return false;
      }
    }
    return true;
  }

  /** Runs the next window, or skips to the first iteration if the window has none. */
  private void runWindow(long limitNs) {
    long endNs = Math.min(limitNs, timeNs + costs.latencyNs());
    long firstNs = limitNs;
    for (SimulatedHost host : hosts) {
      firstNs = Math.min(firstNs, host.getNextWorkNs());
      if (firstNs < endNs) {
        windowRunner.runHosts(hosts, endNs);
        break;
      }
    }
    timeNs = Math.max(endNs, firstNs);
  }

  void retryBlockedMessages() {
    processes.forEach(process -> process.loop.retryBlockedMessages());
  }

  void recordFailure(InMemoryProcess process, Throwable failure) {
    if (firstFailure.compareAndSet(null, failure)) {
      logger.error("A task of {} failed at {} ns", process, process.getTimeNs(), failure);
    }
  }

  /** Returns the first exception that a task on any loop has thrown, or null. */
  public @Nullable Throwable getFirstFailure() {
    return firstFailure.get();
  }

  @Override
  public void close() {
    windowRunner.close();
  }
}
