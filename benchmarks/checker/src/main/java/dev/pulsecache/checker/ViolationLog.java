package dev.pulsecache.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts violations and undecided replies, and keeps the first descriptions. Thread-safe. */
final class ViolationLog {
  private static final int EXAMPLES_PER_INVARIANT = 5;

  private final Map<Invariant, Long> counts = new EnumMap<>(Invariant.class);
  private final List<String> examples = new ArrayList<>();
  private final List<String> undecidedExamples = new ArrayList<>();
  private long undecidedCount;

  ViolationLog() {
    for (Invariant invariant : Invariant.values()) {
      counts.put(invariant, 0L);
    }
  }

  synchronized void addViolation(Invariant invariant, Supplier<String> description) {
    if (counts.merge(invariant, 1L, Long::sum) <= EXAMPLES_PER_INVARIANT) {
      examples.add(invariant.getName() + ": " + description.get());
    }
  }

  synchronized void addUndecidedReply(Supplier<String> description) {
    if (++undecidedCount <= EXAMPLES_PER_INVARIANT) {
      undecidedExamples.add(description.get());
    }
  }

  synchronized long getUndecidedCount() {
    return undecidedCount;
  }

  synchronized List<String> getUndecidedExamples() {
    return List.copyOf(undecidedExamples);
  }

  synchronized Map<Invariant, Long> getCounts() {
    return new EnumMap<>(counts);
  }

  synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
