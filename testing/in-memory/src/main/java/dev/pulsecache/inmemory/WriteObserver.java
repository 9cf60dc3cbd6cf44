package dev.pulsecache.inmemory;

import dev.pulsecache.protocol.Frame;
import java.util.List;

/** Sees each socket write of one process, on its event loop. */
@FunctionalInterface
public interface WriteObserver {
  void recordWrite(InMemoryProcess receiver, List<Frame> frames);
}
