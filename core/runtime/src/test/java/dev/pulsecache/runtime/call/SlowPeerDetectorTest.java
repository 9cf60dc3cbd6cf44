package dev.pulsecache.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.Address;
import dev.pulsecache.protocol.CacheManager;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.LinkSettings;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowPeerDetectorTest {
  private static final long SLOW_TRANSIT_NS = 200_000_000;

  @AutoClose private final IoLoop loop = new EpollLoop("unused");
  private List<Peer> peers;
  private long nowNs;

  @BeforeEach
  void createPeers() {
    var clock = new ManualClock(0);
    var caller =
        new Caller(
            ChannelFactory.LOOPBACK.createTransport(loop, "test", "caller", LinkSettings.DEFAULT),
            new CacheManager(clock, LeaseSettings.DEFAULT, new MemoryLimits(1 << 20, 1 << 20), 0),
            clock,
            new Random(0));
    peers =
        IntStream.rangeClosed(1, 8)
            .mapToObj(port -> new Peer(caller, Address.ofLoopback(port), null))
            .toList();
    peers.forEach(peer -> peer.getSlowPeerDetector().setServicePeers(peers));
  }

  @Test
  void instanceIsEjectedOnlyWhileItStaysSlow() {
    assertThat(recordTransits(3, Set.of(0))).isEmpty();
    assertThat(recordTransits(2, Set.of(0))).containsExactly(0);
    assertThat(recordTransits(1, Set.of())).isEmpty();
  }

  @Test
  void severalSlowInstancesAreNotEjected() {
    assertThat(recordTransits(10, Set.of(0, 1))).isEmpty();
  }

  @Test
  void ejectedInstanceCountsAsSlow() {
    recordTransits(20, Set.of(0));

    assertThat(recordTransits(20, Set.of(0, 1))).containsExactly(0);
  }

  /** Returns the indexes of the peers that are ejected afterwards. */
  private List<Integer> recordTransits(int durationS, Set<Integer> slowIndexes) {
    for (long endNs = nowNs + durationS * 1_000_000_000L; nowNs < endNs; nowNs += SLOW_TRANSIT_NS) {
      for (int index = 0; index < peers.size(); index++) {
        long transitNs = slowIndexes.contains(index) ? SLOW_TRANSIT_NS : 0;
        peers.get(index).getSlowPeerDetector().recordTransit(transitNs, nowNs);
      }
    }
    return IntStream.range(0, peers.size())
        .filter(index -> peers.get(index).getSlowPeerDetector().isEjected())
        .boxed()
        .toList();
  }
}
