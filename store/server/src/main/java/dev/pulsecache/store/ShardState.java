package dev.pulsecache.store;

import dev.pulsecache.replication.StateMachine;
import dev.pulsecache.runtime.store.KeyValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/** The replicated state of one shard: a deterministic function of the log. */
final class ShardState {
  final RowTable rows = new RowTable();
  final SessionTable sessions = new SessionTable();

  private long successorWaitNs;

  static ShardState readSnapshot(InputStream input) throws IOException {
    var state = new ShardState();
    SnapshotFormat.readCommands(input, state::applyCommand);
    return state;
  }

  /** Applies an entry that was logged in {@code term}. */
  void applyEntry(long term, LogEntry entry) {
    if (entry.barrierTerm() == term) {
      entry.commands().forEach(this::applyCommand);
    }
  }

  private void applyCommand(Command command) {
    switch (command) {
      case Command.SetRow(KeyValue row) -> rows.setRow(row);
      case Command.RecordReply(var id, var reply) -> sessions.recordReply(id, reply);
      case Command.RaiseSessionGeneration(long generation) -> sessions.raiseGeneration(generation);
      case Command.SetSuccessorWait(long waitNs) -> successorWaitNs = waitNs;
    }
  }

  long getSuccessorWaitNs() {
    return successorWaitNs;
  }

  /** Copies the bounded session table, but no row. */
  StateMachine.Snapshot captureSnapshot() {
    var successorWait = new Command.SetSuccessorWait(successorWaitNs);
    List<Command> sessionCommands = sessions.exportCommands();
    RowTable.Snapshot rowSnapshot = rows.openSnapshot();
    return new StateMachine.Snapshot() {
      @Override
      public void writeTo(OutputStream output) throws IOException {
        var writer = new SnapshotFormat.Writer(output);
        writer.writeCommand(successorWait);
        for (Command command : sessionCommands) {
          writer.writeCommand(command);
        }
        for (Iterable<KeyValue> changes : rowSnapshot.getChanges()) {
          for (KeyValue row : changes) {
            writer.writeCommand(new Command.SetRow(row));
          }
        }
        writer.writeEnd();
      }

      @Override
      public void release() {
        rowSnapshot.close();
      }
    };
  }
}
