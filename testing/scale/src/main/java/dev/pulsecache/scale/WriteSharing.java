package dev.pulsecache.scale;

import dev.pulsecache.inmemory.InMemoryProcess;
import dev.pulsecache.protocol.Frame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** An experiment: counts the writes that could share a packet, and the pure acknowledgements. */
final class WriteSharing {
  private static final long DELAYED_ACK_NS = 40_000_000;
  static boolean isEnabled;
  private static final Map<String, Long> counts = new TreeMap<>();
  private static final Map<List<Object>, Direction> directions = new HashMap<>();

  private static final class Direction {
    long unacknowledgedNs;
    long batchStartNs;
    long heldNs;
  }

  private WriteSharing() {}

  static void recordWrite(InMemoryProcess sender, InMemoryProcess receiver, List<Frame> frames) {
    if (!isEnabled || sender.getHost().equals(receiver.getHost())) {
      return;
    }
    synchronized (counts) {
      long nowNs = sender.getTimeNs();
      addCount("writes");
      addCount("first frame " + frames.getFirst().getClass().getSimpleName());
      recordPacket("host", sender.getHost(), receiver.getHost(), nowNs);
      Direction link = recordPacket("link", sender, receiver, nowNs);
      if (frames.stream()
          .allMatch(
              frame ->
                  frame instanceof Frame.Lease
                      || frame instanceof Frame.ClockSample
                      || frame instanceof Frame.Release)) {
        addCount("unawaited");
        link.heldNs = nowNs;
      } else if (nowNs - link.heldNs < 50_000_000) {
        addCount("unawaited with data within 50 ms");
        link.heldNs = 0;
      }
    }
  }

  private static Direction recordPacket(String scope, Object sender, Object receiver, long nowNs) {
    Direction forward = directions.computeIfAbsent(List.of(sender, receiver), _ -> new Direction());
    Direction reverse = directions.computeIfAbsent(List.of(receiver, sender), _ -> new Direction());
    if (nowNs - reverse.unacknowledgedNs < DELAYED_ACK_NS) {
      counts.merge(scope + " acknowledgements", -1L, Long::sum);
    }
    reverse.unacknowledgedNs = 0;
    if (nowNs - forward.unacknowledgedNs >= DELAYED_ACK_NS) {
      addCount(scope + " acknowledgements");
      forward.unacknowledgedNs = nowNs;
    }
    if (nowNs - forward.batchStartNs >= 2_000_000) {
      addCount(scope + " batches of 2 ms");
      forward.batchStartNs = nowNs;
    }
    return forward;
  }

  private static void addCount(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  static void recordReply(String endpoint, long latencyNs) {
    if (isEnabled) {
      synchronized (counts) {
        addCount(endpoint + (latencyNs > 100_000_000 ? " above" : " within") + " 100 ms");
      }
    }
  }

  static void printCounts() {
    isEnabled = false;
    System.out.println("Sharing: " + counts);
  }
}
