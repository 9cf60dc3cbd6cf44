package dev.pulsecache.simulator.environment;

import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs events in the order of true time, which no simulated process can read. Ties are FIFO. */
public final class Scheduler {
  public static final long MILLISECOND_NS = 1_000_000;
  public static final long SECOND_NS = 1_000 * MILLISECOND_NS;

  private record Event(long timeNs, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNs != other.timeNs
          ? Long.compare(timeNs, other.timeNs)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final @Nullable Consumer<String> traceOutput;
  private Runnable invariantCheck = () -> {};
  private long nowNs;
  private long nextSequence;

  public Scheduler(@Nullable Consumer<String> traceOutput) {
    this.traceOutput = traceOutput;
  }

  public long getNowNs() {
    return nowNs;
  }

  /** Sets the check that runs after every event. */
  public void setInvariantCheck(Runnable invariantCheck) {
    this.invariantCheck = invariantCheck;
  }

  public void schedule(long delayNs, Runnable action) {
    events.add(new Event(nowNs + Math.max(0, delayNs), nextSequence++, action));
  }

  public void runFor(long durationNs) {
    runUntil(() -> false, durationNs);
  }

  /** Returns whether {@code condition} became true within {@code timeoutNs}. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNs) {
    long endNs = nowNs + timeoutNs;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeNs() > endNs) {
        nowNs = endNs;
        return false;
      }
      Event event = events.remove();
      nowNs = event.timeNs();
      event.action().run();
      invariantCheck.run();
    }
    return true;
  }

  /** Writes a line to the trace. {@code message} is evaluated only if there is a trace. */
  public void writeTrace(Supplier<String> message) {
    if (traceOutput != null) {
      traceOutput.accept(
          String.format(Locale.ROOT, "%10.6f %s", (double) nowNs / SECOND_NS, message.get()));
    }
  }
}
