package dev.pulsecache.checker.history;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Buffers the events of one thread for a {@link HistoryWriter}. Not thread-safe. */
public final class Recorder {
  static final int RECENT_READ_COUNT = 10_000;
  private static final int BLOCK_BYTES = 16 * 1024;

  private final HistoryWriter writer;
  private final ValueWriter readBlock = new ValueWriter();
  private final ValueWriter otherBlock = new ValueWriter();
  private final SequencedMap<Invocation, Long> recentReads = new LinkedHashMap<>();

  Recorder(HistoryWriter writer) {
    this.writer = writer;
  }

  public void recordEvent(Event event) {
    boolean isRead = false;
    if (event instanceof Event.Reply reply && !reply.invocation().endpoint().isWrite()) {
      isRead = true;
      if (reply.invocation().endpoint().isDeterministic()) {
        recentReads.putLast(reply.invocation(), reply.sentNs());
        if (recentReads.size() > RECENT_READ_COUNT) {
          recentReads.pollFirstEntry();
        }
      }
    }
    EventCodec.writeEvent(event, isRead ? readBlock : otherBlock);
    flushBlock(isRead, BLOCK_BYTES);
  }

  /** Returns the last send time of each recent read. */
  Map<Invocation, Long> getRecentReads() {
    return recentReads;
  }

  void flushBlocks() {
    flushBlock(true, 1);
    flushBlock(false, 1);
  }

  private void flushBlock(boolean hasOnlyReads, int thresholdBytes) {
    ValueWriter block = hasOnlyReads ? readBlock : otherBlock;
    if (block.getSize() >= thresholdBytes) {
      writer.writeBlock(hasOnlyReads, block.toBytes());
      block.clear();
    }
  }
}
