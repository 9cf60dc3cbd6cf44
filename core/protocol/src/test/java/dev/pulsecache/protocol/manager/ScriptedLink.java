package dev.pulsecache.protocol.manager;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import java.util.stream.LongStream;

/** A link whose grantor is the test. No method runs the manager's pending work. */
final class ScriptedLink {
  final TestChain.Pipe output = new TestChain.Pipe();
  final HolderLink link;

  private final Clock clock;

  /** Sent with each lease, if the test plays an origin. */
  StorePosition position;

  /** If not null, leases have secondary deadlines that are so much earlier (R26). */
  Long secondaryLagMs;

  ScriptedLink(CacheManager holder) {
    this(holder, null);
  }

  ScriptedLink(CacheManager holder, CallKey leaderRead) {
    this.clock = holder.clock;
    this.link = holder.openHolderLink(output, "grantor", leaderRead);
    link.requestLease();
  }

  /** Receives a lease that ends {@code remainingMs[h]} from now at height h. */
  void receiveLease(long... remainingMs) {
    receiveLeaseOfDuration(2000, remainingMs);
  }

  void receiveLeaseOfDuration(long durationMs, long... remainingMs) {
    long nowNs = clock.getMonotonicNs();
    long[] deadlinesNs =
        LongStream.of(remainingMs).map(ms -> nowNs + MILLISECONDS.toNanos(ms)).toArray();
    link.receive(
        new Frame.Lease(
            MILLISECONDS.toNanos(durationMs),
            (1 << remainingMs.length) - 1,
            deadlinesNs,
            new long[remainingMs.length],
            position,
            secondaryLagMs == null
                ? null
                : LongStream.of(deadlinesNs)
                    .map(timeNs -> timeNs - MILLISECONDS.toNanos(secondaryLagMs))
                    .toArray()));
  }

  Outcome installEntry(String name, long grantId, int height, String body, long... guardIds) {
    return link.install(
        TestChain.createKey(name),
        0,
        new Frame.SavedResponse(
            0, Status.OK, body.getBytes(UTF_8), grantId, height, null, guardIds, 1));
  }

  void receiveInvalidation(long... grantIds) {
    link.receive(new Frame.Invalidate(grantIds));
  }
}
