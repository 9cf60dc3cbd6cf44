package dev.pulsecache.inmemory;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.replication.LogPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** An entry of an immutable linked list, which stands for the whole log that ends with it. */
final class LogNode {
  static final LogNode EMPTY = new LogNode(null, 0, 0, new byte[0]);

  final long term;
  final long index;

  /** Empty in the first entry of a term. */
  final byte[] data;

  private final @Nullable LogNode previous;

  private LogNode(@Nullable LogNode previous, long term, long index, byte[] data) {
    this.previous = previous;
    this.term = term;
    this.index = index;
    this.data = data;
  }

  LogNode appendEntry(long entryTerm, byte[] entryData) {
    return new LogNode(this, entryTerm, index + 1, entryData);
  }

  LogPosition getPosition() {
    return new LogPosition(Math.toIntExact(term), index);
  }

  boolean isBefore(LogNode other) {
    return getPosition().isBefore(other.getPosition());
  }

  /** Returns the entries with an index in {@code (afterIndex, lastIndex]}, in order. */
  Iterable<LogNode> listEntries(long afterIndex, long lastIndex) {
    Deque<LogNode> entries = new ArrayDeque<>();
    for (LogNode node = this; node.index > afterIndex; node = requireNonNull(node.previous)) {
      if (node.index <= lastIndex) {
        entries.addFirst(node);
      }
    }
    return entries;
  }
}
