package dev.pulsecache.transport;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import io.netty.buffer.ByteBuf;

/**
 * Subtracts from the timeout of a write the time that it has spent in the network or in the socket
 * of a paused process. The timeout is relative, so an expired write would otherwise run.
 *
 * <p>The caller sends timestamps. The least difference between a timestamp and its arrival is the
 * offset of the two clocks, and any excess is delay. Confined to the event loop.
 */
final class LinkTimestamps {
  private static final int HEADER = FrameHeader.encode(FrameHeader.TIMESTAMP, Long.BYTES);
  private static final long INTERVAL_NS = 1_000_000_000;

  /** A delay that stays constant for this long is a step of a clock, as after a VM migration. */
  private static final long CLOCK_STEP_DURATION_NS = 30_000_000_000L;

  private static final long CLOCK_STEP_TOLERANCE_NS = 250_000_000;

  private final Clock clock;

  /** The offset may grow by this share of the elapsed time, because clock rates differ. */
  private final double maxClockDrift;

  private long nextTimestampNs;
  private long peerTimestampNs;
  private long arrivalNs;
  private long clockOffsetNs;
  private long stableOffsetNs;
  private long stableSinceNs;
  private long lastDelayNs;

  /** Call it when the handshake with {@code peerTimestampNs} arrives. */
  LinkTimestamps(Clock clock, long peerTimestampNs, double maxClockDrift) {
    this.clock = clock;
    this.maxClockDrift = maxClockDrift;
    this.peerTimestampNs = peerTimestampNs;
    this.arrivalNs = clock.getMonotonicNs();
    this.nextTimestampNs = arrivalNs + INTERVAL_NS;
    this.clockOffsetNs = arrivalNs - peerTimestampNs;
    this.stableOffsetNs = clockOffsetNs;
    this.stableSinceNs = arrivalNs;
  }

  /** Appends a timestamp if {@code nextFrame} is a write, or if the last one is old. */
  void writeTimestamp(Frame nextFrame, ByteBuf output) {
    long nowNs = clock.getMonotonicNs();
    if (nowNs >= nextTimestampNs || isWrite(nextFrame)) {
      nextTimestampNs = nowNs + INTERVAL_NS;
      encodeTimestamp(nowNs, output);
    }
  }

  static boolean isWrite(Frame frame) {
    return frame instanceof Frame.Request request && request.kind() == RequestKind.WRITE;
  }

  static void encodeTimestamp(long timestampNs, ByteBuf output) {
    output.writeInt(HEADER).writeLong(timestampNs);
  }

  /** Returns whether {@code input} starts with a timestamp, which is consumed if it is complete. */
  boolean readTimestamp(ByteBuf input) {
    if (input.readableBytes() < FrameHeader.BYTES || input.getInt(input.readerIndex()) != HEADER) {
      return false;
    }
    if (input.readableBytes() >= FrameHeader.BYTES + Long.BYTES) {
      recordTimestamp(input.skipBytes(FrameHeader.BYTES).readLong());
    }
    return true;
  }

  private void recordTimestamp(long timestampNs) {
    long nowNs = clock.getMonotonicNs();
    long offsetNs = nowNs - timestampNs;
    if (Math.abs(offsetNs - stableOffsetNs) > CLOCK_STEP_TOLERANCE_NS) {
      stableOffsetNs = offsetNs;
      stableSinceNs = nowNs;
    }
    clockOffsetNs =
        nowNs - stableSinceNs >= CLOCK_STEP_DURATION_NS
            ? offsetNs
            : Math.min(
                offsetNs, clockOffsetNs + (long) (maxClockDrift * (double) (nowNs - arrivalNs)));
    peerTimestampNs = timestampNs;
    arrivalNs = nowNs;
  }

  /** Returns {@code frame}, with the remaining timeout if it is a write. That is 0 once expired. */
  Frame subtractDelay(Frame frame) {
    if (!(frame instanceof Frame.Request request) || request.kind() != RequestKind.WRITE) {
      return frame;
    }
    lastDelayNs = clock.getMonotonicNs() - peerTimestampNs - clockOffsetNs;
    return request.withTimeout(Math.max(0, request.timeoutNs() - lastDelayNs));
  }

  long getLastDelayNs() {
    return lastDelayNs;
  }
}
