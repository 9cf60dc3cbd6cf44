package dev.pulsecache.transport;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.foreign.MemorySegment;

/** A thread that runs an event loop. */
final class LoopThread extends FastThreadLocalThread {
  /** The output buffer of {@link SystemClock} on this thread. */
  final long[] timespec = new long[2];

  final MemorySegment timespecSegment = MemorySegment.ofArray(timespec);

  LoopThread(Runnable task, String name) {
    super(task, name);
    setDaemon(true);
  }
}
