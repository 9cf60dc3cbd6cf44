package dev.pulsecache.store.state;

import dev.pulsecache.store.client.StoreLimits;
import dev.pulsecache.transport.FieldCodec;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a snapshot as blocks of commands. A block is a length, a versioned message and the CRC32C
 * of all messages so far; a block without commands ends the snapshot. Each block is verified before
 * it is parsed, and the running checksum also detects a missing or misplaced block.
 */
public final class SnapshotFormat {
  private static final int TARGET_BLOCK_BYTES = 256 << 10;
  private static final int MAX_BLOCK_BYTES = 2 * StoreLimits.MAX_VALUE_BYTES;

  private SnapshotFormat() {}

  static void readCommands(InputStream source, Consumer<Command> consumer) throws IOException {
    var reader = new Reader(source);
    for (Command command; (command = reader.readCommand()) != null; ) {
      consumer.accept(command);
    }
  }

  public static final class Reader {
    private final DataInputStream input;
    private final CRC32C checksum = new CRC32C();
    private final Queue<Command> commands = new ArrayDeque<>();
    private int blockIndex;

    public Reader(InputStream input) {
      this.input = new DataInputStream(input);
    }

    /** Returns null, once, at the end of the snapshot. */
    public @Nullable Command readCommand() throws IOException {
      if (commands.isEmpty()) {
        readBlock();
      }
      return commands.poll();
    }

    private void readBlock() throws IOException {
      int length = input.readInt();
      if (length < 0 || length > MAX_BLOCK_BYTES) {
        throw new IOException("snapshot block " + blockIndex + " has invalid length " + length);
      }
      byte[] message = new byte[length];
      input.readFully(message);
      checksum.update(message);
      if (input.readInt() != (int) checksum.getValue()) {
        throw new IOException("snapshot block " + blockIndex + " has an invalid checksum");
      }
      commands.addAll(
          FieldCodec.decodeMessage(
              message, block -> FieldCodec.readList(block, Command::readFrom)));
      blockIndex++;
    }
  }

  public static final class Writer {
    private final DataOutputStream output;
    private final CRC32C checksum = new CRC32C();
    private final List<Command> commands = new ArrayList<>();
    private int blockBytes;

    public Writer(OutputStream output) {
      this.output = new DataOutputStream(output);
    }

    public void writeCommand(Command command) throws IOException {
      commands.add(command);
      blockBytes += command.getMaxEncodedBytes();
      if (blockBytes >= TARGET_BLOCK_BYTES) {
        writeBlock();
      }
    }

    public void writeEnd() throws IOException {
      if (!commands.isEmpty()) {
        writeBlock();
      }
      writeBlock();
      output.flush();
    }

    private void writeBlock() throws IOException {
      byte[] message =
          FieldCodec.encodeMessage(
              block -> FieldCodec.writeList(block, commands, Command::writeTo));
      checksum.update(message);
      output.writeInt(message.length);
      output.write(message);
      output.writeInt((int) checksum.getValue());
      commands.clear();
      blockBytes = 0;
    }
  }
}
