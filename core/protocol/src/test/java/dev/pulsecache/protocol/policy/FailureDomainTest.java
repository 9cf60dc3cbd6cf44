package dev.pulsecache.protocol.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.policy.FailureDomain.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureDomainTest {
  private static final long SLOW_TRANSIT_NS = 200_000_000;
  private static final long PAUSE_NS = 5_000_000_000L;

  private final List<Integer> probedIndexes = new ArrayList<>();
  private List<FailureDomain> domains;
  private long nowNs;

  private void createDomains(Kind kind, int count) {
    domains =
        IntStream.range(0, count)
            .mapToObj(index -> new FailureDomain(kind, () -> probedIndexes.add(index)))
            .toList();
    domains.forEach(domain -> domain.setSiblings(domains));
  }

  @Test
  void instanceIsEjectedOnlyWhileItStaysSlow() {
    createDomains(Kind.INSTANCE, 8);

    assertThat(recordTransits(3000, Set.of(0))).isEmpty();
    assertThat(recordTransits(2000, Set.of(0))).containsExactly(0);
    assertThat(recordTransits(1000, Set.of())).isEmpty();
  }

  @Test
  void slownessCountsFromTheEndOfAPause() {
    createDomains(Kind.HOLDER, 3);
    nowNs = PAUSE_NS;
    domains.getFirst().recordRoundTrip("paused", PAUSE_NS, nowNs);

    assertThat(recordTransits(1400, Set.of(0))).isEmpty();
    assertThat(recordTransits(200, Set.of(0))).containsExactly(0);
  }

  @Test
  void answersThatOnePauseDelayedCountOnce() {
    createDomains(Kind.HOLDER, 3);
    for (int index = 0; index < 10; index++) {
      domains.getFirst().recordRoundTrip("paused", PAUSE_NS, PAUSE_NS + index);
    }

    assertThat(domains.getFirst().getSlowObservationCount()).isEqualTo(1);
  }

  @Test
  void slownessBeforeAnIdlePeriodDoesNotCount() {
    createDomains(Kind.HOLDER, 3);
    recordTransits(1000, Set.of(0));
    nowNs += LeaseSettings.DEFAULT.getIdleTimeoutNs();

    assertThat(recordTransits(1400, Set.of(0))).isEmpty();
    assertThat(recordTransits(200, Set.of(0))).containsExactly(0);
  }

  @Test
  void aThirdOfTheInstancesMayBeEjected() {
    createDomains(Kind.INSTANCE, 9);

    assertThat(recordTransits(5000, Set.of(0, 3, 6))).containsExactly(0, 3, 6);
  }

  @Test
  void moreThanAThirdOfTheInstancesAreNotEjected() {
    createDomains(Kind.INSTANCE, 8);

    assertThat(recordTransits(10_000, Set.of(0, 1, 2))).isEmpty();
  }

  @Test
  void ejectedInstanceCountsAsSlow() {
    createDomains(Kind.INSTANCE, 8);
    recordTransits(20_000, Set.of(0, 1));

    assertThat(recordTransits(20_000, Set.of(0, 1, 2))).containsExactly(0, 1);
  }

  @Test
  void slowZoneIsImpairedWithinHalfASecond() {
    createDomains(Kind.ZONE, 3);

    assertThat(recordTransits(400, Set.of(1))).containsExactly(1);
    assertThat(recordTransits(200, Set.of())).isEmpty();
    assertThat(domains.get(1).getOutageEndNs()).isEqualTo(Long.MIN_VALUE);

    recordTransits(3000, Set.of(1));
    long endNs = nowNs;
    recordTransits(200, Set.of());
    assertThat(domains.get(1).getOutageEndNs()).isEqualTo(endNs);
  }

  @Test
  void callerThatIsCutOffImpairsNoZone() {
    createDomains(Kind.ZONE, 3);

    assertThat(recordTransits(5000, Set.of(1, 2))).isEmpty();
  }

  @Test
  void oneSlowProcessDoesNotImpairItsZone() {
    createDomains(Kind.ZONE, 3);

    for (; nowNs < 3_000_000_000L; nowNs += SLOW_TRANSIT_NS) {
      domains.get(0).recordRoundTrip("fast", 0, nowNs);
      domains.get(1).recordRoundTrip("slow", SLOW_TRANSIT_NS, nowNs);
      assertThat(domains.get(1).tryImpair(nowNs)).isFalse();
    }
    assertThat(probedIndexes).containsExactly(1);
  }

  @Test
  void zoneIsComparedWithAProbeIfNoOtherGetsCalls() {
    createDomains(Kind.ZONE, 3);
    domains.get(1).recordDelay("first", nowNs, nowNs);
    domains.get(1).recordDelay("second", nowNs, nowNs);
    nowNs += SLOW_TRANSIT_NS;

    assertThat(domains.get(1).tryImpair(nowNs)).isFalse();
    assertThat(probedIndexes).containsExactly(1, 2);
    domains.get(2).recordRoundTrip("probed", 0, nowNs);
    assertThat(domains.get(1).tryImpair(nowNs)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "60, 60, 60", // The zone has recovered, and this process is slow.
    "150, 150, 150",
    "60, 0, 60", // Zone 1 has a process on this host.
    "150, 0, 150"
  })
  void impairmentEndsWhileThisProcessIsSlow(int impairedMs, int firstMs, int secondMs) {
    List<Integer> transitsMs = List.of(impairedMs, firstMs, secondMs);
    for (Kind kind : Kind.values()) {
      createDomains(kind, 3);
      assertThat(recordTransits(5000, Set.of(0))).containsExactly(0);

      assertThat(recordTransits(2200, index -> transitsMs.get(index) * 1_000_000L)).isEmpty();
      assertThat(recordTransits(10_000, index -> transitsMs.get(index) * 1_000_000L)).isEmpty();
    }
  }

  /** Domain 1 has a process on this host. */
  @ParameterizedTest
  @CsvSource({"110, 90, false", "110, 10, true", "300, 90, true"})
  void onlyADomainThatIsMuchSlowerThanMostIsImpaired(
      int suspectMs, int siblingMs, boolean isExpectedImpaired) {
    List<Integer> transitsMs = List.of(suspectMs, 0, siblingMs);
    for (Kind kind : Kind.values()) {
      createDomains(kind, 3);

      recordTransits(5000, index -> transitsMs.get(index) * 1_000_000L);

      assertThat(domains.getFirst().isImpaired()).isEqualTo(isExpectedImpaired);
    }
  }

  @Test
  void slowZoneStaysImpairedWhileOthersAreTimely() {
    createDomains(Kind.ZONE, 3);
    recordTransits(1000, Set.of(0));

    assertThat(recordTransits(10_000, index -> index == 0 ? SLOW_TRANSIT_NS : 60_000_000))
        .containsExactly(0);
    assertThat(domains.getFirst().getOutageEndNs()).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void impairmentEndsIfNoProbedSiblingAnswers() {
    createDomains(Kind.INSTANCE, 3);
    assertThat(recordTransits(5000, Set.of(0))).containsExactly(0);
    probedIndexes.clear();

    for (int count = 0; count < 11; count++, nowNs += SLOW_TRANSIT_NS) {
      domains.getFirst().recordRoundTrip("slow", SLOW_TRANSIT_NS, nowNs);
    }

    assertThat(probedIndexes).contains(1, 2);
    assertThat(domains.getFirst().isImpaired()).isFalse();
  }

  private List<Integer> recordTransits(int durationMs, Set<Integer> slowIndexes) {
    return recordTransits(durationMs, index -> slowIndexes.contains(index) ? SLOW_TRANSIT_NS : 0);
  }

  /** Returns the indexes of the domains that are impaired afterwards. */
  private List<Integer> recordTransits(int durationMs, IntToLongFunction transitsNs) {
    for (long endNs = nowNs + durationMs * 1_000_000L; nowNs < endNs; nowNs += SLOW_TRANSIT_NS) {
      for (int index = 0; index < domains.size(); index++) {
        long transitNs = transitsNs.applyAsLong(index);
        domains.get(index).recordRoundTrip("process-" + nowNs, transitNs, nowNs);
      }
      domains.forEach(domain -> domain.tryImpair(nowNs));
    }
    return IntStream.range(0, domains.size())
        .filter(index -> domains.get(index).isImpaired())
        .boxed()
        .toList();
  }
}
