package dev.pulsecache.store.term;

import dev.pulsecache.protocol.origin.OriginLog;
import dev.pulsecache.protocol.origin.OriginRecord;
import dev.pulsecache.protocol.origin.OriginState;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.store.state.Command;
import dev.pulsecache.store.state.LogEntry;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated log as the leader of one term uses it. A proposal either succeeds or ends the
 * term, so no caller has to handle an unknown outcome (R4). No callback runs after {@link #close}.
 */
public final class TermLog implements OriginLog {
  private static final Logger logger = LoggerFactory.getLogger(TermLog.class);

  private final ReplicatedLog log;
  private final long term;
  private final long termId;
  private final OriginState state;
  private final long valueVersion;
  private final boolean mayHaveLostEntries;
  private boolean isClosed;

  public TermLog(ReplicatedLog log, long term, OriginState state, long valueVersion) {
    this.log = log;
    this.term = term;
    // The random half tells this term from that of the same number in a restored store.
    this.termId = (term << Integer.SIZE) | Integer.toUnsignedLong(new SecureRandom().nextInt());
    this.state = state;
    // Lost entries, like new code, change values without a logged write (R17).
    // The low half shows which of the two has happened.
    this.valueVersion = (valueVersion << Integer.SIZE) + log.getRecoveryEpoch();
    this.mayHaveLostEntries = mayHaveLostEntries(log, state);
  }

  public static boolean mayHaveLostEntries(ReplicatedLog log, OriginState state) {
    return (int) state.exportRecord().valueVersion() != (int) log.getRecoveryEpoch();
  }

  public long getRecoveryEpoch() {
    return log.getRecoveryEpoch();
  }

  public void commitCommands(List<Command> commands, Runnable onApplied) {
    var _ =
        log.proposeEntry(new LogEntry(term, commands).encode())
            .thenRun(() -> runUnlessClosed(onApplied))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null && !isClosed) {
                    logger.warn("Stepping down in term {}: a proposal failed", term, failure);
                    stepDown();
                  }
                });
  }

  @Override
  public void commitRecord(OriginRecord record, Runnable onApplied) {
    commitCommands(List.of(new Command.UpdateOrigin(record)), onApplied);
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
    return log.getPredecessorSilenceNs();
  }

  @Override
  public boolean mayHaveLostEntries() {
    return mayHaveLostEntries;
  }

  @Override
  public void checkLeadership(Runnable onConfirmed) {
    var _ =
        log.checkLeadership()
            .thenAccept(
                confirmedTerm -> {
                  if (confirmedTerm == term) {
                    runUnlessClosed(onConfirmed);
                  }
                });
  }

  /** Ends the term: transfers leadership to a follower that has caught up, or else steps down. */
  public void transferLeadership(String preferredId) {
    List<String> followerIds = log.getReadyFollowerIds();
    CompletableFuture<?> transfer =
        followerIds.isEmpty()
            ? CompletableFuture.completedFuture(term)
            : log.transferLeadership(
                followerIds.contains(preferredId) ? preferredId : followerIds.getFirst());
    var _ = transfer.whenComplete((_, _) -> stepDown());
  }

  void stepDown() {
    log.stepDown(term);
  }

  public void close() {
    isClosed = true;
  }

  private void runUnlessClosed(Runnable callback) {
    if (!isClosed) {
      try {
        callback.run();
      } catch (Throwable e) {
        log.stopAfterFailure(e); // The future would swallow it.
      }
    }
  }
}
