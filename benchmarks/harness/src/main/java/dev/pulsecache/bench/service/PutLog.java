package dev.pulsecache.bench.service;

import dev.pulsecache.checker.history.ValueReader;
import dev.pulsecache.checker.history.ValueWriter;
import dev.pulsecache.checker.history.Witness;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * The latest puts that the store has acknowledged to the handlers of this process. The client of a
 * failed request never gets their witness, and without it the checker must guess the values that
 * they wrote. Thread-safe.
 */
public final class PutLog {
  public static final PutLog INSTANCE = new PutLog();

  private static final int PAGE_BYTES = 128 << 10;
  private static final int MAX_PAGE_COUNT = 64;

  /** Receives a put that was sent at {@code startNs} and acknowledged by {@code endNs}. */
  public interface PutConsumer {
    void acceptPut(Witness.Put put, long startNs, long endNs);
  }

  /**
   * Encoded puts.
   *
   * @param nowNs the time at which the page was removed, on the clock of its puts
   */
  @SuppressWarnings("ArrayRecordComponent") // It is only transferred.
  public record Page(long nowNs, byte[] puts) {
    public void readPuts(PutConsumer consumer) {
      for (var input = new ValueReader(puts); input.hasRemaining(); ) {
        long startNs = input.readLong();
        long endNs = startNs + input.readLong();
        consumer.acceptPut(Witness.readFrom(input).puts().getFirst(), startNs, endNs);
      }
    }
  }

  private final Queue<byte[]> fullPages = new ArrayDeque<>();
  private ValueWriter openPage = new ValueWriter();

  /** Adds a put that was sent at {@code startNs} of {@link System#nanoTime}. */
  synchronized void addPut(Witness.Put put, long startNs) {
    openPage.writeLong(startNs);
    openPage.writeLong(System.nanoTime() - startNs);
    new Witness(List.of(put), List.of()).writeTo(openPage);
    if (openPage.getSize() >= PAGE_BYTES) {
      closePage();
    }
    if (fullPages.size() > MAX_PAGE_COUNT) {
      fullPages.remove();
    }
  }

  /** Removes the oldest page. It has no puts if the log is empty. */
  public synchronized Page removePage() {
    if (fullPages.isEmpty()) {
      closePage();
    }
    return new Page(System.nanoTime(), fullPages.remove());
  }

  private void closePage() {
    fullPages.add(openPage.toBytes());
    openPage = new ValueWriter();
  }
}
