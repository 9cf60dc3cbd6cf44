package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.origin.OriginLog;
import dev.pulsecache.protocol.origin.OriginRecord;
import dev.pulsecache.protocol.origin.OriginState;
import java.util.ArrayDeque;

/** The log of one shard. Its quorum answers at once, unless the test queues the answers. */
final class ScriptedLog implements OriginLog {
  final OriginState state = new OriginState();
  final ArrayDeque<Runnable> quorumAnswers = new ArrayDeque<>();
  boolean isQueueing;
  long termId = 1;
  long valueVersion;
  long predecessorSilenceNs;
  boolean mayHaveLostEntries;

  @Override
  public void checkLeadership(Runnable onConfirmed) {
    answer(onConfirmed);
  }

  @Override
  public void commitRecord(OriginRecord record, Runnable onApplied) {
    answer(
        () -> {
          state.applyRecord(record);
          onApplied.run();
        });
  }

  private void answer(Runnable action) {
    if (isQueueing) {
      quorumAnswers.add(action);
    } else {
      action.run();
    }
  }

  @Override
  public OriginState getState() {
    return state;
  }

  @Override
  public long getTermId() {
    return termId;
  }

  @Override
  public long getValueVersion() {
    return valueVersion;
  }

  @Override
  public long getPredecessorSilenceNs() {
    return predecessorSilenceNs;
  }

  @Override
  public boolean mayHaveLostEntries() {
    return mayHaveLostEntries;
  }
}
