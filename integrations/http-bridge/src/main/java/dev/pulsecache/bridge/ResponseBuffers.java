package dev.pulsecache.bridge;

import dev.pulsecache.config.HeapShare;
import dev.pulsecache.http.client.PooledRequest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Limits the memory of the large responses that are being received. Above the limit one at a time
 * is read, in turns, and the others wait in their sockets. Confined to the event loop.
 */
final class ResponseBuffers {
  /** Smaller bodies are neither counted nor delayed. */
  static final int MIN_BODY_BYTES = 64 << 10;

  private final long limitBytes = HeapShare.APPLICATION_RESPONSES.getBytes();
  private final SequencedMap<PooledRequest, Integer> bodySizes = new LinkedHashMap<>();
  private long usedBytes;

  /** Counts the {@code bodyBytes} that {@code request} has received so far. */
  void recordBodySize(PooledRequest request, int bodyBytes) {
    if (bodyBytes < MIN_BODY_BYTES) {
      return;
    }
    usedBytes += bodyBytes - bodySizes.getOrDefault(request, 0);
    bodySizes.put(request, bodyBytes);
    if (usedBytes > limitBytes && !request.equals(bodySizes.firstEntry().getKey())) {
      request.setReading(false);
    }
  }

  /** Ends the turn of a slow response, unless the slow ones already hold a second limit. */
  void tick() {
    if (usedBytes > limitBytes && usedBytes <= 2 * limitBytes) {
      var slowEntry = bodySizes.pollFirstEntry();
      bodySizes.putLast(slowEntry.getKey(), slowEntry.getValue());
      bodySizes.firstEntry().getKey().setReading(true);
    }
  }

  void releaseBody(PooledRequest request) {
    Integer bodyBytes = bodySizes.remove(request);
    if (bodyBytes == null) {
      return;
    }
    usedBytes -= bodyBytes;
    bodySizes.keySet().stream()
        .limit(usedBytes > limitBytes ? 1 : bodySizes.size())
        .toList()
        .forEach(waiting -> waiting.setReading(true));
  }
}
