package dev.pulsecache.checker.history;

import dev.pulsecache.workload.Workload;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the blocks of a history file in any order. Thread-safe. */
public final class HistoryReader implements Closeable {
  /** The location of a block. */
  public record Block(boolean hasOnlyReads, long offset, int sizeBytes) {}

  private final Path file;
  private final Workload workload;
  private final RandomAccessFile input;

  public HistoryReader(Path file, Workload workload) throws IOException {
    this.file = file;
    this.workload = workload;
    input = new RandomAccessFile(file.toFile(), "r");
  }

  /** Returns the blocks in the order in which they were written. */
  public synchronized List<Block> listBlocks() throws IOException {
    List<Block> blocks = new ArrayList<>();
    long fileBytes = input.length();
    for (long offset = 0; offset < fileBytes; ) {
      input.seek(offset);
      var block = new Block(input.readBoolean(), offset + 1 + Integer.BYTES, input.readInt());
      if (block.sizeBytes <= 0 || block.offset + block.sizeBytes > fileBytes) {
        throw new IOException(
            "%s: block size %d at offset %d does not fit the file size %d"
                .formatted(file, block.sizeBytes, offset, fileBytes));
      }
      blocks.add(block);
      offset = block.offset + block.sizeBytes;
    }
    return blocks;
  }

  public void readEvents(Block block, Consumer<Event> consumer) {
    var events = new ValueReader(readBytes(block));
    while (events.hasRemaining()) {
      consumer.accept(EventCodec.readEvent(events, workload));
    }
  }

  private synchronized byte[] readBytes(Block block) {
    try {
      var bytes = new byte[block.sizeBytes];
      input.seek(block.offset);
      input.readFully(bytes);
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read history file " + file, e);
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
