package dev.pulsecache.checker.history;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Writes the history file of one load generator, on its own thread so that a slow disk delays no
 * request. Thread-safe.
 *
 * <p>The file is a sequence of blocks. Each has a flag that says whether it holds only replies to
 * reads, a 32-bit length and that many bytes of events.
 */
public final class HistoryWriter implements Closeable {
  private final Path file;
  private final DataOutputStream output;
  private final List<Recorder> recorders = new ArrayList<>();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("history-writer").daemon().factory());
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

  public HistoryWriter(Path file) throws IOException {
    this.file = file;
    output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
  }

  /** Creates a recorder for one thread. */
  public synchronized Recorder createRecorder() {
    recorders.add(new Recorder(this));
    return recorders.getLast();
  }

  /**
   * Returns the last 10,000 distinct deterministic reads, newest first. No recorder may be in use
   * concurrently.
   */
  public synchronized List<Invocation> getRecentReads() {
    return recorders.stream()
        .flatMap(recorder -> recorder.getRecentReads().entrySet().stream())
        .sorted(Map.Entry.<Invocation, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .distinct()
        .limit(Recorder.RECENT_READ_COUNT)
        .toList();
  }

  synchronized void writeBlock(boolean hasOnlyReads, byte[] events) {
    lastWrite =
        lastWrite.thenRunAsync(
            () -> {
              try {
                output.writeBoolean(hasOnlyReads);
                output.writeInt(events.length);
                output.write(events);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            executor);
  }

  /** Writes what the recorders have buffered. No recorder may be in use concurrently or later. */
  @Override
  public synchronized void close() throws IOException {
    try (output;
        executor) {
      recorders.forEach(Recorder::flushBlocks);
      lastWrite.join();
    } catch (CompletionException e) {
      throw new IOException("cannot write history file " + file, e);
    }
  }
}
