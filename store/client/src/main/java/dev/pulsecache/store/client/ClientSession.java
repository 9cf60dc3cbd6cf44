package dev.pulsecache.store.client;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.UUID;

/** Assigns the ids of one client's writes to one shard. Event loop only. */
public final class ClientSession {
  private final SessionId sessionId;

  /** In ascending order. */
  private final LongLinkedOpenHashSet pendingSequences = new LongLinkedOpenHashSet();

  private long nextSequence;

  ClientSession(long generation) {
    this.sessionId = new SessionId(UUID.randomUUID(), generation);
  }

  long getGeneration() {
    return sessionId.generation();
  }

  WriteId openWrite() {
    pendingSequences.add(nextSequence);
    return new WriteId(sessionId, nextSequence++, pendingSequences.firstLong());
  }

  /** Lets the shard drop the reply to {@code id}, which is never sent again. */
  void closeWrite(WriteId id) {
    if (containsWrite(id)) {
      pendingSequences.remove(id.sequence());
    }
  }

  boolean containsWrite(WriteId id) {
    return id.sessionId().equals(sessionId);
  }
}
