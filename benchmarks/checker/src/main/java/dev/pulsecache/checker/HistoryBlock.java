package dev.pulsecache.checker;

import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.HistoryReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A block of one generator's history: the unit of parallel work.
 *
 * @param position the block's relative position in its file, which approximates time order
 * @param ambiguousIndexes the events that the first pass left to the second
 */
record HistoryBlock(
    HistoryReader reader,
    HistoryReader.Block block,
    int generatorIndex,
    ClockBounds clock,
    double position,
    BitSet ambiguousIndexes) {

  List<Event> readEvents() {
    List<Event> events = new ArrayList<>();
    reader.readEvents(block, events::add);
    return events;
  }

  Window createWindow(Event.Reply reply) {
    return createWindow(reply.sentNs(), clock.toLatestNs(reply.receivedNs()));
  }

  Window createWindow(Event.InDoubtWrite write) {
    return createWindow(write.sentNs(), Long.MAX_VALUE - 1);
  }

  private Window createWindow(long sentNs, long endNs) {
    return new Window(generatorIndex, clock.toEarliestNs(sentNs), clock.toLatestNs(sentNs), endNs);
  }
}
