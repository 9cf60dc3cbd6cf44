package dev.pulsecache.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a TCP socket in the mode in which an acknowledgement waits for the next write, and so needs
 * no packet of its own. Linux leaves that mode whenever an acknowledgement has waited 40 ms in
 * vain, and then acknowledges each segment at once. It does not report that, so this class infers
 * it from the times of reads and writes. Confined to the channel's event loop. See
 * journal/packets.md.
 */
public final class AckDelay {
  // Linux's TCP_ATO_MIN is 40 ms, on a timer with a resolution of up to 10 ms.
  private static final long MIN_ACK_TIMEOUT_NS = 30_000_000;
  private static final long MAX_ACK_TIMEOUT_NS = 50_000_000;

  /** Null for a Unix socket. */
  private final @Nullable EpollSocketChannel socket;

  private long lastWriteNs = System.nanoTime() - MIN_ACK_TIMEOUT_NS;
  private long lastReadNs;
  private boolean isReadUnanswered;
  private boolean isQueued;

  public AckDelay(Channel channel) {
    socket = channel instanceof EpollSocketChannel tcp ? tcp : null;
  }

  /** Call it before each write. It makes no system call while writes are frequent. */
  public void prepareWrite() {
    if (socket != null) {
      long nowNs = System.nanoTime();
      if (nowNs - lastWriteNs >= MIN_ACK_TIMEOUT_NS) {
        restoreMode();
      }
      lastWriteNs = nowNs;
      isReadUnanswered = false;
    }
  }

  private void restoreMode() {
    if (socket != null && socket.isActive()) {
      socket.config().setTcpQuickAck(false);
    }
  }

  /** Returns whether the socket needs no more attention until its next read. */
  private boolean tryRestoreMode(long nowNs) {
    if (isReadUnanswered && nowNs - lastReadNs >= MAX_ACK_TIMEOUT_NS) {
      isReadUnanswered = false;
      restoreMode();
    }
    isQueued = isReadUnanswered;
    return !isQueued;
  }

  /**
   * Restores the mode of one loop's sockets after reads that get no answer, such as leases. A
   * wake-up would cost about as much as the packet, so it runs only when the loop does.
   */
  static final class Sweeper {
    private static final long SWEEP_INTERVAL_NS = 10_000_000;

    private final List<AckDelay> queuedSockets = new ArrayList<>();
    private long nextSweepNs = System.nanoTime();

    Sweeper(IoLoop loop) {
      loop.addIterationHook(this::sweepIfDue);
    }

    void recordRead(AckDelay delay) {
      if (delay.socket != null) {
        delay.lastReadNs = System.nanoTime();
        delay.isReadUnanswered = true;
        if (!delay.isQueued) {
          delay.isQueued = true;
          queuedSockets.add(delay);
        }
      }
    }

    private void sweepIfDue() {
      if (!queuedSockets.isEmpty()) {
        long nowNs = System.nanoTime();
        if (nowNs - nextSweepNs >= 0) {
          nextSweepNs = nowNs + SWEEP_INTERVAL_NS;
          queuedSockets.removeIf(delay -> delay.tryRestoreMode(nowNs));
        }
      }
    }
  }
}
