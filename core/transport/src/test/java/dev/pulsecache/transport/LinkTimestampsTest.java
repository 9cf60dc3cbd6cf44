package dev.pulsecache.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

final class LinkTimestampsTest {
  private static final Frame WRITE =
      new Frame.Request(
          1, RequestKind.WRITE, new CallKey("cart.add", new byte[0]), SECONDS.toNanos(5), null);

  private final TestClock callerClock = new TestClock(SECONDS.toNanos(7_000));
  private final TestClock calleeClock = new TestClock(SECONDS.toNanos(10));
  private final LinkTimestamps caller = new LinkTimestamps(callerClock, calleeClock.nowNs, 0.01);
  private LinkTimestamps callee = new LinkTimestamps(calleeClock, callerClock.nowNs, 0.01);

  private static final class TestClock implements Clock {
    long nowNs;

    TestClock(long nowNs) {
      this.nowNs = nowNs;
    }

    @Override
    public long getMonotonicNs() {
      return nowNs;
    }

    @Override
    public long getEpochMs() {
      return 0;
    }
  }

  @Test
  void subtractsTheDelayOfEachWrite() {
    assertThat(transferWrite(0)).isEqualTo(5000);
    assertThat(transferWrite(2)).isBetween(3000L, 3100L);
    assertThat(transferWrite(60)).isZero();
    assertThat(transferWrite(0)).isEqualTo(5000);
  }

  @Test
  void writeThatPrecededTheHandshakeIsAsOldAsThat() {
    calleeClock.nowNs += SECONDS.toNanos(6);

    assertThat(((Frame.Request) callee.subtractDelay(WRITE)).timeoutNs()).isZero();
  }

  @Test
  void driftOfAnIdleLinkIsNoDelay() {
    callerClock.nowNs += SECONDS.toNanos(9_900);
    calleeClock.nowNs += SECONDS.toNanos(10_000);

    assertThat(transferWrite(0)).isEqualTo(5000);
  }

  @Test
  void driftWithinTheConfiguredBoundIsNoDelay() {
    callee = new LinkTimestamps(calleeClock, callerClock.nowNs, 0.035);
    for (int second = 0; second < 300; second++) {
      callerClock.nowNs += 966_000_000;
      calleeClock.nowNs += 1_000_000_000;

      assertThat(transferWrite(0)).isEqualTo(5000);
    }
  }

  @Test
  void recoversFromAStepOfTheClock() {
    calleeClock.nowNs += SECONDS.toNanos(20);
    assertThat(transferWrite(0)).isZero();

    advanceClocks(30);

    assertThat(transferWrite(0)).isEqualTo(5000);
  }

  /** Returns the timeout in ms that the callee sees. */
  private long transferWrite(int delayS) {
    ByteBuf buffer = Unpooled.buffer();
    caller.writeTimestamp(WRITE, buffer);
    advanceClocks(delayS);
    assertThat(callee.readTimestamp(buffer)).isTrue();
    return NANOSECONDS.toMillis(((Frame.Request) callee.subtractDelay(WRITE)).timeoutNs());
  }

  private void advanceClocks(int durationS) {
    callerClock.nowNs += SECONDS.toNanos(durationS);
    calleeClock.nowNs += SECONDS.toNanos(durationS);
  }
}
