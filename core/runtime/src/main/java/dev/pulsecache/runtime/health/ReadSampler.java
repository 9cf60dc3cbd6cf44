package dev.pulsecache.runtime.health;

import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.handler.Authenticator;
import dev.pulsecache.runtime.handler.EndpointBinding;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records a gateway's client reads while another gateway asks for them to warm up. Otherwise it
 * costs a read one volatile load. The public methods are thread-safe, and the others are confined
 * to the event loop.
 */
public final class ReadSampler {
  static final int CAPACITY = 1024;

  /** Half of the latency that a zone's return may cause for one read in 100. */
  static final long LATE_READ_NS = 50_000_000;

  private static final int MAX_ARGUMENT_BYTES = 1024;
  private static final long ACTIVE_DURATION_NS = 2_000_000_000L;

  /** The counts are cumulative, and {@code timeNs} is on the sampling process's clock. */
  record Sample(
      long timeNs,
      long readCount,
      long missCount,
      long lateMissCount,
      long unansweredCount,
      List<CallKey> reads) {}

  private final Clock clock;
  private final Set<String> replayableEndpoints = ConcurrentHashMap.newKeySet();
  private final AtomicLong readCount = new AtomicLong();
  private volatile @Nullable AtomicReferenceArray<CallKey> recentReads;
  private long activeEndNs;
  private final AtomicLong missCount = new AtomicLong();
  private final AtomicLong lateMissCount = new AtomicLong();
  private final AtomicLong answeredCount = new AtomicLong();

  public ReadSampler(Clock clock) {
    this.clock = clock;
  }

  /**
   * Credentials stay in this process, as do the requests of an integration, which may hold some.
   */
  public void addEndpoint(EndpointBinding<?, ?> binding) {
    Endpoint<?, ?> endpoint = binding.endpoint();
    if (endpoint instanceof ReadEndpoint
        && binding.isRerunnable()
        && !endpoint.getName().equals(Authenticator.getEndpointName(endpoint.getService()))) {
      replayableEndpoints.add(endpoint.getName());
    }
  }

  boolean isReplayable(CallKey key) {
    return key.getArgument().length <= MAX_ARGUMENT_BYTES
        && replayableEndpoints.contains(key.getEndpoint());
  }

  public void recordRead(CallKey key, boolean isHit) {
    AtomicReferenceArray<CallKey> reads = recentReads;
    if (reads != null && isReplayable(key)) {
      reads.set((int) (readCount.getAndIncrement() % CAPACITY), key);
      answeredCount.addAndGet(isHit ? 1 : 0);
    }
  }

  /** Returns {@code responder}, or one that also times the miss. */
  public Consumer<Outcome> timeMiss(CallKey key, Consumer<Outcome> responder) {
    if (recentReads == null || !isReplayable(key)) {
      return responder;
    }
    long startNs = clock.getMonotonicNs();
    return outcome -> {
      missCount.incrementAndGet();
      lateMissCount.addAndGet(clock.getMonotonicNs() - startNs >= LATE_READ_NS ? 1 : 0);
      answeredCount.addAndGet(Failures.isAnswer(outcome.status()) ? 1 : 0);
      responder.accept(outcome);
    };
  }

  /** Returns the latest reads. A positive {@code maxReadCount} starts or prolongs the recording. */
  Sample takeSample(int maxReadCount, long nowNs) {
    List<CallKey> sampledReads = new ArrayList<>();
    long endIndex = readCount.get();
    if (maxReadCount > 0) {
      activeEndNs = nowNs + ACTIVE_DURATION_NS;
      AtomicReferenceArray<CallKey> reads = recentReads;
      if (reads == null) {
        reads = new AtomicReferenceArray<>(CAPACITY);
        recentReads = reads;
      }
      long startIndex = Math.max(0, endIndex - Math.min(maxReadCount, CAPACITY));
      for (long index = startIndex; index < endIndex; index++) {
        CallKey read = reads.get((int) (index % CAPACITY));
        if (read != null) {
          sampledReads.add(read);
        }
      }
    }
    return new Sample(
        nowNs,
        endIndex,
        missCount.get(),
        lateMissCount.get(),
        endIndex - answeredCount.get(),
        sampledReads);
  }

  void tick(long nowNs) {
    if (recentReads != null && nowNs >= activeEndNs) {
      recentReads = null;
    }
  }
}
