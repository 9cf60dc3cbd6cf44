package dev.pulsecache.simulator.model;

import dev.pulsecache.protocol.CallKey;

/** A node of the call graph. */
public sealed interface CallNode permits StoreRead, ServiceCall {
  /** Returns the position in {@link CallGraph#getCalls}, which is after those of all inputs. */
  int index();

  CallKey key();

  /** Returns the greatest height that a result of this call can have. */
  int height();
}
