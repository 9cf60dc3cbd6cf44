package dev.pulsecache.checker;

import dev.pulsecache.checker.PossiblePut.Update;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives some of the possible values of consecutive versions that in-doubt puts wrote, for when
 * they are too many to list. A beam search prefers the sequences of puts that are closest to the
 * order in which the puts were sent.
 */
final class LikelyValueSearch {
  private static final int BEAM_WIDTH = 512;

  /** The largest distance from the send order at which a put is tried. */
  private static final int MAX_DISPLACEMENT = 24;

  private static final int REPEATABLE_PUT_COST = 2;

  /**
   * A sequence of puts that gives {@code value}.
   *
   * @param putIndex the last put of the sequence; -1 for none or a repeatable one
   * @param nextPutIndex the put that the send order suggests next
   * @param cost the sum of the displacements from the send order
   */
  private record Sequence(
      Value value, int putIndex, int nextPutIndex, int cost, @Nullable Sequence prefix) {
    boolean containsPut(int index) {
      return putIndex == index || (prefix != null && prefix.containsPut(index));
    }
  }

  private final RowTimeline timeline;
  private final List<PossiblePut> singlePuts;
  private final List<PossiblePut> repeatablePuts;

  /** {@code puts} are in ascending order of their starts. */
  LikelyValueSearch(RowTimeline timeline, List<PossiblePut> puts) {
    this.timeline = timeline;
    singlePuts = puts.stream().filter(put -> !put.isRepeatable()).toList();
    repeatablePuts = puts.stream().filter(PossiblePut::isRepeatable).toList();
  }

  /** Sets the likely values of the versions between two whose values are known. */
  void rankValues(int knownNumber, int nextKnownNumber) {
    Version known = timeline.getVersion(knownNumber);
    int nextPutIndex =
        (int) singlePuts.stream().filter(put -> put.startNs() < known.earliestCommitNs).count();
    List<List<Sequence>> beams = new ArrayList<>();
    beams.add(List.of(new Sequence(known.candidates.getFirst(), -1, nextPutIndex, 0, null)));
    for (int number = knownNumber + 1; number <= nextKnownNumber; number++) {
      beams.add(extendSequences(beams.getLast(), timeline.getVersion(number)));
    }
    // The prefixes of a sequence that reaches the next known value rank first.
    List<Sequence> matches = beams.getLast();
    for (int number = nextKnownNumber - 1; number > knownNumber; number--) {
      matches = matches.stream().flatMap(sequence -> Stream.ofNullable(sequence.prefix)).toList();
      Set<Value> values = new LinkedHashSet<>();
      matches.forEach(sequence -> values.add(sequence.value));
      beams.get(number - knownNumber).forEach(sequence -> values.add(sequence.value));
      timeline.getVersion(number).likelyValues = List.copyOf(values);
    }
  }

  private List<Sequence> extendSequences(List<Sequence> prefixes, Version version) {
    Map<Value, Sequence> cheapest = new HashMap<>();
    for (Sequence prefix : prefixes) {
      int endIndex = Math.min(singlePuts.size(), prefix.nextPutIndex + MAX_DISPLACEMENT);
      for (int index = Math.max(0, prefix.nextPutIndex - MAX_DISPLACEMENT);
          index < endIndex;
          index++) {
        if (!prefix.containsPut(index)) {
          addSequences(prefix, singlePuts.get(index), index, version, cheapest);
        }
      }
      repeatablePuts.forEach(put -> addSequences(prefix, put, -1, version, cheapest));
    }
    Set<Value> candidates = Set.copyOf(version.candidates);
    return cheapest.values().stream()
        .filter(sequence -> candidates.isEmpty() || candidates.contains(sequence.value))
        .sorted(Comparator.comparingInt(Sequence::cost))
        .limit(BEAM_WIDTH)
        .toList();
  }

  private static void addSequences(
      Sequence prefix,
      PossiblePut put,
      int putIndex,
      Version version,
      Map<Value, Sequence> cheapest) {
    if (put.startNs() > version.latestCommitNs) {
      return;
    }
    int cost =
        prefix.cost
            + (put.isRepeatable() ? REPEATABLE_PUT_COST : Math.abs(putIndex - prefix.nextPutIndex));
    int nextPutIndex = Math.max(prefix.nextPutIndex, putIndex + 1);
    put.updates().stream()
        .filter(Update::isKnown)
        .flatMap(update -> update.computeNewValue(prefix.value).stream())
        .filter(value -> !value.equals(prefix.value))
        .forEach(
            value ->
                cheapest.merge(
                    value,
                    new Sequence(value, putIndex, nextPutIndex, cost, prefix),
                    (first, second) -> first.cost <= second.cost ? first : second));
  }
}
