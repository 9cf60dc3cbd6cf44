package dev.pulsecache.checker;

import java.util.List;
import java.util.Map;

/**
 * The result of a check.
 *
 * @param replyCount the successful replies in the history, without the quiescent ones
 * @param checkedCount {@code replyCount} less the replies, quiescent ones included, that were
 *     proven neither valid nor invalid
 * @param ambiguousCount the replies that read a row with more than one possible value
 * @param violationCounts a count for every invariant
 * @param examples descriptions of the first few violations of each invariant
 * @param undecidedExamples descriptions of the first few undecided replies
 * @param uncachedHandlerRuns by the second in which requests were sent, the handler runs that the
 *     successful requests need without a cache
 */
public record CheckReport(
    long replyCount,
    long checkedCount,
    long ambiguousCount,
    Map<Invariant, Long> violationCounts,
    List<String> examples,
    List<String> undecidedExamples,
    Map<Integer, Long> uncachedHandlerRuns) {

  public long getViolationCount() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Sums {@link #uncachedHandlerRuns} from {@code startS} up to, not including, {@code endS}. */
  public long countUncachedHandlerRuns(int startS, int endS) {
    return uncachedHandlerRuns.entrySet().stream()
        .filter(entry -> entry.getKey() >= startS && entry.getKey() < endS)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
