package dev.pulsecache.launcher;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Writes to a stream on its own thread, so that a stalled log reader blocks no event loop. Output
 * beyond a bounded backlog is dropped, and a later line says how much. Thread-safe.
 */
final class NonBlockingStream extends OutputStream {
  private static final int MAX_BACKLOG_BYTES = 1 << 20;

  private final PrintStream target;
  private ByteArrayOutputStream backlog = new ByteArrayOutputStream();
  private long droppedBytes;
  private boolean isIdle = true;

  NonBlockingStream(PrintStream target) {
    this.target = target;
    Thread.ofPlatform().name("pulse-log").daemon().start(this::copyOutput);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (backlog.size() < MAX_BACKLOG_BYTES) {
      backlog.write(bytes, offset, length);
    } else {
      droppedBytes += length;
    }
    isIdle &= length == 0;
    notifyAll();
  }

  /** Waits until the target has accepted everything, but at most for {@code timeout}. */
  synchronized void waitUntilWritten(Duration timeout) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    try {
      while (!isIdle && deadlineNs - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void copyOutput() {
    try {
      while (true) {
        target.writeBytes(takeBacklog());
        target.flush();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] takeBacklog() throws InterruptedException {
    while (backlog.size() == 0) {
      isIdle = true;
      notifyAll();
      wait();
    }
    if (droppedBytes > 0) {
      backlog.writeBytes(
          ("Dropped " + droppedBytes + " bytes of log output, because standard error was blocked\n")
              .getBytes(target.charset()));
      droppedBytes = 0;
    }
    byte[] bytes = backlog.toByteArray();
    backlog = new ByteArrayOutputStream();
    return bytes;
  }
}
