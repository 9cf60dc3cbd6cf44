package dev.pulsecache.http.server;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Limits the output buffers of the connections whose sockets are full. Above the limit it closes
 * those that have been blocked longest, so a client that reads is not affected. Thread-safe.
 */
final class BlockedConnections {
  private final long limitBytes;

  @GuardedBy("this")
  private final SequencedMap<Channel, Integer> bufferSizes = new LinkedHashMap<>();

  @GuardedBy("this")
  private long usedBytes;

  BlockedConnections(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
  void addChannel(Channel channel, int bufferBytes) {
    List<Channel> evicted = new ArrayList<>();
    synchronized (this) {
      bufferSizes.put(channel, bufferBytes);
      usedBytes += bufferBytes;
      while (usedBytes > limitBytes) {
        Map.Entry<Channel, Integer> oldest = bufferSizes.pollFirstEntry();
        usedBytes -= oldest.getValue();
        evicted.add(oldest.getKey());
      }
    }
    evicted.forEach(Channel::close);
  }

  synchronized void removeChannel(Channel channel) {
    Integer bufferBytes = bufferSizes.remove(channel);
    if (bufferBytes != null) {
      usedBytes -= bufferBytes;
    }
  }
}
