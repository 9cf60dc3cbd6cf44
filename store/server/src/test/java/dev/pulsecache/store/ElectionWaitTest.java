package dev.pulsecache.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.transport.LinkListener;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ElectionWaitTest implements LinkListener {
  private static final CallKey CALL = new CallKey("get", new byte[0]);
  private static final Frame READ = new Frame.Request(1, RequestKind.READ, CALL, 1, null);
  private static final Frame PROBE = new Frame.Request(2, RequestKind.READ_UNCACHED, CALL, 1, null);

  private final ManualClock clock = new ManualClock(0);
  private final ElectionWait wait = new ElectionWait(clock);
  private final LinkListener listener = wait.wrapListener(() -> true, this);
  private final List<Frame> deliveredFrames = new ArrayList<>();

  @Test
  void holdsOnlyProbesUntilTheReplicaServes() {
    listener.onFrame(PROBE);
    listener.onFrame(READ);
    listener.onFrame(new Frame.Ping());
    wait.releaseProbes(false);
    assertThat(deliveredFrames).containsExactly(READ, new Frame.Ping());

    wait.releaseProbes(true);
    assertThat(deliveredFrames).containsExactly(READ, new Frame.Ping(), PROBE);
  }

  @Test
  void holdsOneProbePerLinkForALimitedTime() {
    listener.onFrame(PROBE);
    listener.onFrame(PROBE);
    assertThat(deliveredFrames).hasSize(1);

    clock.nowNs += Shard.PROBE_WAIT_NS;
    wait.releaseProbes(false);
    assertThat(deliveredFrames).hasSize(2);
  }

  @Override
  public void onFrame(Frame frame) {
    deliveredFrames.add(frame);
  }

  @Override
  public void onClosed(String reason) {}
}
