package dev.pulsecache.transport;

import io.netty.util.concurrent.FastThreadLocalThread;

/** A thread that runs an event loop. */
final class LoopThread extends FastThreadLocalThread {
  /** The output buffer of {@link SystemClock} on this thread. */
  final long[] timespec = new long[2];

  LoopThread(Runnable task, String name) {
    super(task, name);
    setDaemon(true);
  }
}
