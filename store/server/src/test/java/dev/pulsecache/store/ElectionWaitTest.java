package dev.pulsecache.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.transport.LinkListener;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ElectionWaitTest implements Clock, LinkListener {
  private static final Frame REQUEST =
      new Frame.Request(1, RequestKind.READ, new CallKey("get", new byte[0]), 1, null);

  private final ElectionWait wait = new ElectionWait(this);
  private final LinkListener listener = wait.wrapListener(() -> true, this);
  private final List<Frame> deliveredFrames = new ArrayList<>();
  private long nowNs;

  @Test
  void holdsOnlyRequestsUntilThereIsALeader() {
    wait.updateLeader(true);
    wait.updateLeader(false);

    listener.onFrame(REQUEST);
    listener.onFrame(new Frame.Ping());
    wait.updateLeader(false);
    assertThat(deliveredFrames).containsExactly(new Frame.Ping());

    wait.updateLeader(true);
    assertThat(deliveredFrames).containsExactly(new Frame.Ping(), REQUEST);
  }

  @Test
  void holdsNothingOnceTheElectionIsOverdue() {
    wait.updateLeader(true);
    wait.updateLeader(false);
    listener.onFrame(REQUEST);

    nowNs += ElectionWait.MAX_WAIT_NS;
    wait.updateLeader(false);
    listener.onFrame(REQUEST);

    assertThat(deliveredFrames).hasSize(2);
  }

  @Override
  public void onFrame(Frame frame) {
    deliveredFrames.add(frame);
  }

  @Override
  public void onClosed(String reason) {}

  @Override
  public long getMonotonicNs() {
    return nowNs;
  }

  @Override
  public long getEpochMs() {
    return 0;
  }
}
