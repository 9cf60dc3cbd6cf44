package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;

/** The answer to a read, saved or not. */
public sealed interface Outcome permits CachedResponse, Outcome.Unsaved {
  Status status();

  /** Returns the encoded response without copying it. The caller must not modify it. */
  byte[] body();

  /** An answer that is correct only for reads that began before it was computed. */
  @SuppressWarnings("ArrayRecordComponent")
  record Unsaved(Status status, byte[] body, UnsavedReason reason) implements Outcome {}
}
