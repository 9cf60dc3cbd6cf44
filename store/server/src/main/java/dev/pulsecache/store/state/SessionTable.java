package dev.pulsecache.store.state;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.store.client.SessionId;
import dev.pulsecache.store.client.WriteId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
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
    final NavigableMap<Long, StoredReply> replies = new TreeMap<>();
    long firstPendingSequence;
  }

  /** {@code body} has the form of {@link StoredValues}, so it occupies what it is counted for. */
  private record StoredReply(Status status, Object body) {
    WriteReply unpackReply() {
      return new WriteReply(status, requireNonNull(StoredValues.unpackValue(body)));
    }
  }

  /** Returns the reply of an applied write, if it is still kept. */
  public @Nullable WriteReply findReply(WriteId id) {
    Session session = sessions.get(id.sessionId());
    StoredReply reply = session == null ? null : session.replies.get(id.sequence());
    return reply == null ? null : reply.unpackReply();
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
    var stored = new StoredReply(reply.status(), StoredValues.packContent(reply.body()));
    if (session.replies.putIfAbsent(id.sequence(), stored) == null) {
      usedBytes += getSizeBytes(stored);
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

  /** Returns the commands that rebuild this table from an empty one, each created on demand. */
  List<Supplier<Command>> exportCommands() {
    List<Supplier<Command>> commands = new ArrayList<>();
    sessions.forEach(
        (id, session) ->
            session.replies.forEach(
                (sequence, reply) -> {
                  var writeId = new WriteId(id, sequence, session.firstPendingSequence);
                  commands.add(() -> new Command.RecordReply(writeId, reply.unpackReply()));
                }));
    // Last, because it closes the older generations, whose open sessions precede it.
    var raise = new Command.RaiseSessionGeneration(generation);
    commands.add(() -> raise);
    return commands;
  }

  private void releaseReplies(Session session, long firstPendingSequence) {
    session.firstPendingSequence = firstPendingSequence;
    while (!session.replies.isEmpty() && session.replies.firstKey() < firstPendingSequence) {
      usedBytes -= getSizeBytes(session.replies.pollFirstEntry().getValue());
    }
  }

  private static int getSizeBytes(StoredReply reply) {
    return REPLY_OVERHEAD_BYTES + StoredValues.getLength(reply.body);
  }
}
