package dev.pulsecache.checker;

import dev.pulsecache.checker.PossiblePut.Update;
import dev.pulsecache.workload.expression.Value;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Attributes the versions of a row that no acknowledged put wrote to in-doubt puts, and computes
 * the values that they can have. A version that no such put can have written violates durability.
 */
final class GapSolver {
  /** Above this many evaluations for one version, its values remain unknown. */
  private static final int MAX_EVALUATION_COUNT = 50_000;

  private static final int MAX_UNRANKED_VALUE_COUNT = 8;

  private final RowTimeline timeline;
  private final List<PossiblePut> puts;

  /** The earliest start of each distinct update, in ascending order. */
  private final Map<Update, Long> updateStartsNs = new LinkedHashMap<>();

  GapSolver(RowTimeline timeline, List<PossiblePut> possiblePuts) {
    this.timeline = timeline;
    puts = possiblePuts.stream().sorted(Comparator.comparingLong(PossiblePut::startNs)).toList();
    for (PossiblePut put : puts) {
      put.updates().forEach(update -> updateStartsNs.putIfAbsent(update, put.startNs()));
    }
  }

  void fillGaps() {
    int putIndex = 0;
    for (int number = 1; number <= timeline.getLastNumber(); number++) {
      Version version = timeline.getVersion(number);
      if (version.writer != null) {
        continue;
      }
      if (putIndex == puts.size() || !deriveValues(timeline.getVersion(number - 1), version)) {
        timeline.reportContradiction(
            "no acknowledged or in-doubt put can have written version %d %s"
                .formatted(number, version.candidates));
        return;
      }
      // The n-th such version needs n in-doubt puts to have started.
      PossiblePut put = puts.get(putIndex);
      version.earliestCommitNs = Math.max(version.earliestCommitNs, put.startNs());
      putIndex += put.isRepeatable() ? 0 : 1;
    }
    timeline.propagateBounds();
    narrowGaps();
  }

  /** Uses the known value that follows each run of versions without one. */
  private void narrowGaps() {
    var likelyValues = new LikelyValueSearch(timeline, puts);
    int nextKnownNumber = timeline.getLastNumber();
    boolean hasManyValues = false;
    for (int number = nextKnownNumber - 1; number >= 0; number--) {
      Version version = timeline.getVersion(number);
      if (version.candidates.size() == 1) {
        if (hasManyValues) {
          likelyValues.rankValues(number, nextKnownNumber);
        }
        nextKnownNumber = number;
        hasManyValues = false;
      } else {
        removeValuesWithoutSuccessor(version, timeline.getVersion(number + 1));
        hasManyValues |=
            version.candidates.isEmpty() || version.candidates.size() > MAX_UNRANKED_VALUE_COUNT;
      }
    }
  }

  /** Removes the values of {@code version} that no update can turn into a value of {@code next}. */
  private void removeValuesWithoutSuccessor(Version version, Version next) {
    List<Update> updates =
        updateStartsNs.entrySet().stream()
            .takeWhile(entry -> entry.getValue() <= next.latestCommitNs)
            .map(Map.Entry::getKey)
            .toList();
    if (next.candidates.isEmpty()
        || !updates.stream().allMatch(Update::isKnown)
        || (long) updates.size() * version.candidates.size() > MAX_EVALUATION_COUNT) {
      return;
    }
    Set<Value> nextValues = Set.copyOf(next.candidates);
    version.candidates =
        version.candidates.stream()
            .filter(
                value ->
                    updates.stream()
                        .flatMap(update -> update.computeNewValue(value).stream())
                        .anyMatch(nextValues::contains))
            .toList();
  }

  /** Returns false if no update can turn {@code previous} into {@code version}. */
  private boolean deriveValues(Version previous, Version version) {
    Set<Value> values = new LinkedHashSet<>();
    long earliestStartNs = Long.MAX_VALUE;
    int evaluationCount = 0;
    for (Map.Entry<Update, Long> entry : updateStartsNs.entrySet()) {
      if (entry.getValue() > version.latestCommitNs) {
        break;
      }
      Update update = entry.getKey();
      List<Value> oldValues = update.readsOldValue() ? previous.candidates : List.of(Value.ZERO);
      evaluationCount += oldValues.size();
      if (!update.isKnown() || oldValues.isEmpty() || evaluationCount > MAX_EVALUATION_COUNT) {
        return true;
      }
      for (Value oldValue : oldValues) {
        Value newValue = update.computeNewValue(oldValue).orElse(null);
        if (newValue != null
            && (version.candidates.isEmpty() || version.candidates.contains(newValue))) {
          values.add(newValue);
          earliestStartNs = Math.min(earliestStartNs, entry.getValue());
        }
      }
    }
    if (values.isEmpty()) {
      return false;
    }
    version.candidates = List.copyOf(values);
    version.earliestCommitNs = Math.max(version.earliestCommitNs, earliestStartNs);
    return true;
  }
}
