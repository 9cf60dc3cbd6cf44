package dev.pulsecache.runtime.discovery;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Derives the addresses of a DNS name from successive answers. Some name servers return a random
 * subset each time, and a caller that followed those would keep dropping its links and their cached
 * responses. Not thread-safe.
 *
 * <p>Answers count as partial after several have exchanged an address for one that had been
 * omitted. Otherwise the latest answer is complete, so a removal takes effect at once.
 */
final class DnsAnswerMerger {
  /** A random subset omits an address for this many mean intervals with a probability of e^-12. */
  private static final int RETAINED_INTERVAL_COUNT = 12;

  private static final int MAX_RETAINED_ANSWER_COUNT = 600;

  /** The rollback of a blue-green deploy is one exchange, and a second attempt another. */
  private static final int MIN_EXCHANGE_COUNT = 5;

  private final Map<String, Long> lastAnswerIndexesByAddress = new LinkedHashMap<>();
  private Set<String> previousAnswer = Set.of();
  private long answerIndex;
  private long lastExchangeIndex = Long.MIN_VALUE;
  private long exchangeCount;

  /** Returns the addresses to use from now on. {@code answer} has no duplicates. */
  List<String> mergeAnswer(List<String> answer) {
    answerIndex++;
    Set<String> currentAnswer = Set.copyOf(answer);
    if (!currentAnswer.containsAll(previousAnswer) && answer.stream().anyMatch(this::wasOmitted)) {
      lastExchangeIndex = answerIndex;
      exchangeCount++;
    }
    previousAnswer = currentAnswer;
    answer.forEach(address -> lastAnswerIndexesByAddress.put(address, answerIndex));
    long expiredIndex = answerIndex - computeRetainedAnswerCount(answer.size());
    lastAnswerIndexesByAddress.values().removeIf(index -> index <= expiredIndex);
    if (lastExchangeIndex <= expiredIndex) {
      exchangeCount = 0;
    }
    return exchangeCount >= MIN_EXCHANGE_COUNT
        ? List.copyOf(lastAnswerIndexesByAddress.keySet())
        : answer;
  }

  private boolean wasOmitted(String address) {
    return !previousAnswer.contains(address) && lastAnswerIndexesByAddress.containsKey(address);
  }

  private int computeRetainedAnswerCount(int answerSize) {
    return answerSize == 0
        ? 0
        : Math.min(
            MAX_RETAINED_ANSWER_COUNT,
            RETAINED_INTERVAL_COUNT * lastAnswerIndexesByAddress.size() / answerSize);
  }
}
