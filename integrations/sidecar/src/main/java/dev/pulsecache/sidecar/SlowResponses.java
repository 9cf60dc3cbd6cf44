package dev.pulsecache.sidecar;

import com.dynatrace.hash4j.hashing.Hashing;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.sidecar.api.HttpMessage;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a response may be a fallback for a timeout within the application. After a pause
 * of either process, such a timeout leaves no trace at the proxy. So a response that took long
 * enough to contain one counts only if it repeats the previous one for its request. The same holds
 * for a compressed response, which may hide a tracing id. Thread-safe.
 */
final class SlowResponses {
  /** The shortest outbound timeout that is accounted for. */
  private static final long MIN_DURATION_NS = 50_000_000;

  private static final int MAX_REQUEST_COUNT = 1 << 16;

  private record Observation(long responseHash, long endNs, @Nullable String traceContext) {}

  private final Map<Long, Observation> observationsByRequestHash =
      Caffeine.newBuilder().maximumSize(MAX_REQUEST_COUNT).<Long, Observation>build().asMap();

  /**
   * Records a response whose request left at {@code startNs}, and returns whether it may be saved.
   */
  boolean confirmResponse(
      HttpMessage request, HttpMessage response, long startNs, @Nullable String traceContext) {
    long endNs = System.nanoTime();
    boolean mayHideId = mayHideId(response, traceContext);
    if (endNs - startNs < MIN_DURATION_NS && !mayHideId) {
      observationsByRequestHash.remove(hashMessage(request));
      return true;
    }
    var current = new Observation(hashMessage(response), endNs, traceContext);
    Observation previous =
        observationsByRequestHash.merge(
            hashMessage(request),
            current,
            (first, latest) -> first.responseHash == latest.responseHash ? first : latest);
    // Overlapping runs may have met the same pause.
    return startNs - previous.endNs > 0
        && !(mayHideId && Messages.sharesTracingId(traceContext, previous.traceContext));
  }

  static boolean mayHideId(HttpMessage response, @Nullable String traceContext) {
    return traceContext != null && !response.getHeaderValues("Content-Encoding").isEmpty();
  }

  private static long hashMessage(HttpMessage message) {
    return Hashing.komihash5_0().hashBytesToLong(HttpMessage.CODEC.encode(message));
  }
}
