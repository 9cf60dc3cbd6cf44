package dev.pulsecache.store.state;

import dev.pulsecache.transport.FieldCodec;
import java.util.List;

/**
 * The contents of one entry of the replicated log.
 *
 * @param barrierTerm the term in which the commands were evaluated and passed their barriers. An
 *     entry that is logged in another term has no effect (R4).
 */
public record LogEntry(long barrierTerm, List<Command> commands) {
  public static LogEntry decode(byte[] data) {
    return FieldCodec.decodeMessage(
        data,
        input -> new LogEntry(input.readLong(), FieldCodec.readList(input, Command::readFrom)));
  }

  public byte[] encode() {
    return FieldCodec.encodeMessage(
        output -> FieldCodec.writeList(output.writeLong(barrierTerm), commands, Command::writeTo));
  }
}
