package dev.pulsecache.store.state;

import dev.pulsecache.protocol.origin.OriginState;
import dev.pulsecache.replication.StateMachine;
import dev.pulsecache.store.client.KeyValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Supplier;

/** The replicated state of one shard: a deterministic function of the log. */
public final class ShardState {
  public final RowTable rows = new RowTable();
  public final SessionTable sessions = new SessionTable();

  public final OriginState origin = new OriginState();

  public static ShardState readSnapshot(InputStream input) throws IOException {
    var state = new ShardState();
    SnapshotFormat.readCommands(input, state::applyCommand);
    return state;
  }

  /** Applies an entry that was logged in {@code term}. */
  public void applyEntry(long term, LogEntry entry) {
    if (entry.barrierTerm() == term) {
      for (Command command : entry.commands()) {
        if (command instanceof Command.SetRow(KeyValue row)) {
          if (ShardLayout.isMapKey(row.key()) || ShardLayout.isRestoreKey(row.key())) {
            origin.recordChangeOfAllKeys();
          }
          origin.recordChange(row.key());
          ExternalBlocks.recordChanges(row, rows, origin);
        }
        applyCommand(command);
      }
    }
  }

  private void applyCommand(Command command) {
    switch (command) {
      case Command.SetRow(KeyValue row) -> rows.setRow(row);
      case Command.RecordReply(var id, var reply) -> sessions.recordReply(id, reply);
      case Command.RaiseSessionGeneration(long generation) -> sessions.raiseGeneration(generation);
      case Command.UpdateOrigin(var record) -> origin.applyRecord(record);
    }
  }

  /** Copies the bounded session table, but no row. */
  public StateMachine.Snapshot captureSnapshot() {
    var originCommand = new Command.UpdateOrigin(origin.exportRecord());
    List<Supplier<Command>> sessionCommands = sessions.exportCommands();
    RowTable.Snapshot rowSnapshot = rows.openSnapshot();
    return new StateMachine.Snapshot() {
      @Override
      public void writeTo(OutputStream output) throws IOException {
        var writer = new SnapshotFormat.Writer(output);
        writer.writeCommand(originCommand);
        for (Supplier<Command> command : sessionCommands) {
          writer.writeCommand(command.get());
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
