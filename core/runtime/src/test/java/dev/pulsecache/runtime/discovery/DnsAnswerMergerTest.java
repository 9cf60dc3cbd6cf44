package dev.pulsecache.runtime.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DnsAnswerMergerTest {
  private final DnsAnswerMerger merger = new DnsAnswerMerger();
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"4, 2", "9, 8", "3, 1", "40, 3"})
  void keepsEveryAddressOfRandomSubsetsUntilItIsRemoved(int addressCount, int answerSize) {
    List<String> addresses =
        IntStream.range(0, addressCount).mapToObj(index -> "10.0.0." + index).toList();
    int retainedAnswerCount = 12 * addressCount / answerSize;
    mergeRandomSubsets(addresses, answerSize, retainedAnswerCount);

    for (int index = 0; index < 500; index++) {
      assertThat(mergeRandomSubsets(addresses, answerSize, 1)).hasSameElementsAs(addresses);
    }

    List<String> remainingAddresses = addresses.subList(1, addressCount);
    assertThat(mergeRandomSubsets(remainingAddresses, answerSize, retainedAnswerCount))
        .hasSameElementsAs(remainingAddresses);
  }

  @Test
  void followsCompleteAnswersAtOnce() {
    List<List<String>> answers =
        List.of(
            List.of("a", "b", "c"),
            List.of("a", "b"), // A restart.
            List.of("a", "b", "c"),
            List.of("b", "c", "d"), // A rolling deploy.
            List.of("c", "d", "e"),
            List.of("f", "g"), // A blue-green deploy, and two rollbacks.
            List.of("c", "d", "e"),
            List.of("f", "g"),
            List.of("c", "d", "e"),
            List.of("e"),
            List.of());

    answers.forEach(answer -> assertThat(merger.mergeAnswer(answer)).isEqualTo(answer));
  }

  @Test
  void dropsEveryAddressOfANameThatHasNone() {
    mergeRandomSubsets(List.of("a", "b", "c", "d"), 2, 20);

    assertThat(merger.mergeAnswer(List.of())).isEmpty();
    assertThat(merger.mergeAnswer(List.of("a"))).containsExactly("a");
  }

  /** Returns the result of the last of {@code answerCount} answers. */
  private List<String> mergeRandomSubsets(List<String> addresses, int answerSize, int answerCount) {
    List<String> mergedAddresses = List.of();
    for (int index = 0; index < answerCount; index++) {
      List<String> shuffledAddresses = new ArrayList<>(addresses);
      Collections.shuffle(shuffledAddresses, random);
      mergedAddresses = merger.mergeAnswer(shuffledAddresses.subList(0, answerSize));
    }
    return mergedAddresses;
  }
}
