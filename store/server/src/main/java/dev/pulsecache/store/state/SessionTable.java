package dev.pulsecache.store.state;

import dev.pulsecache.store.client.SessionId;
import dev.pulsecache.store.client.WriteId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated record of which writes were applied, in bounded memory.
 *
 * <p>A reply is kept until its client reports that it no longer awaits it; a write below that mark
 * is refused. Over the byte budget, the session that wrote least recently is evicted, and {@code
 * generation} is raised above that session's. A session opens only in the current generation, so a
 * write that cannot be deduplicated any more is refused, however late it arrives. No clock and no
 * registration round trip is involved.
 */
public final class SessionTable {
  /** Part of the log format: every replica must evict the same sessions. */
  static final int MAX_BYTES = 16 << 20;

  private static final int SESSION_OVERHEAD_BYTES = 256;
  private static final int REPLY_OVERHEAD_BYTES = 96;

  /** Ordered by last write, oldest first. Each session holds at least one reply. */
  private final SequencedMap<SessionId, Session> sessions = new LinkedHashMap<>();

  private long generation;
  private long usedBytes;

  private static final class Session {
    final NavigableMap<Long, WriteReply> replies = new TreeMap<>();
    long firstPendingSequence;
  }

  /** Returns the reply of an applied write, if it is still kept. */
  public @Nullable WriteReply findReply(WriteId id) {
    Session session = sessions.get(id.sessionId());
    return session == null ? null : session.replies.get(id.sequence());
  }

  /** Returns whether a write may have been applied even if {@link #findReply} finds nothing. */
  public boolean isExpired(WriteId id) {
    Session session = sessions.get(id.sessionId());
    return session == null
        ? id.sessionId().generation() != generation
        : id.sequence() < session.firstPendingSequence;
  }

  /** Records an applied write, unless its session was evicted after the write's evaluation. */
  void recordReply(WriteId id, WriteReply reply) {
    Session session = sessions.get(id.sessionId());
    if (session == null) {
      if (id.sessionId().generation() < generation) {
        return;
      }
      session = new Session();
      usedBytes += SESSION_OVERHEAD_BYTES;
    }
    sessions.putLast(id.sessionId(), session);
    releaseReplies(session, Math.max(session.firstPendingSequence, id.firstPendingSequence()));
    if (session.replies.putIfAbsent(id.sequence(), reply) == null) {
      usedBytes += getSizeBytes(reply);
    }
    while (usedBytes > MAX_BYTES) {
      Map.Entry<SessionId, Session> oldest = sessions.pollFirstEntry();
      oldest.getValue().replies.values().forEach(evicted -> usedBytes -= getSizeBytes(evicted));
      usedBytes -= SESSION_OVERHEAD_BYTES;
      raiseGeneration(oldest.getKey().generation() + 1);
    }
  }

  void raiseGeneration(long minimum) {
    generation = Math.max(generation, minimum);
  }

  public long getGeneration() {
    return generation;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the commands that rebuild this table from an empty one. */
  List<Command> exportCommands() {
    List<Command> commands = new ArrayList<>();
    sessions.forEach(
        (id, session) ->
            session.replies.forEach(
                (sequence, reply) ->
                    commands.add(
                        new Command.RecordReply(
                            new WriteId(id, sequence, session.firstPendingSequence), reply))));
    // Last, because it closes the older generations, whose open sessions precede it.
    commands.add(new Command.RaiseSessionGeneration(generation));
    return commands;
  }

  private void releaseReplies(Session session, long firstPendingSequence) {
    session.firstPendingSequence = firstPendingSequence;
    while (!session.replies.isEmpty() && session.replies.firstKey() < firstPendingSequence) {
      usedBytes -= getSizeBytes(session.replies.pollFirstEntry().getValue());
    }
  }

  private static int getSizeBytes(WriteReply reply) {
    return REPLY_OVERHEAD_BYTES + reply.body().length;
  }
}
