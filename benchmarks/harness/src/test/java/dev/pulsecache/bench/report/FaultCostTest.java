package dev.pulsecache.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.bench.fault.FaultCost;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.load.Checkout;
import dev.pulsecache.bench.load.Failure;
import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.StreamSpec.MixEntry;
import dev.pulsecache.workload.WorkloadFile;
import java.util.List;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;

class FaultCostTest {
  private static final String WORKLOAD =
      """
      name: shop
      duration_s: 100
      services: {gateway: {instances: 1, entry: true}}
      tables: {row: {service: gateway, key: [index]}}
      endpoints:
        gateway.write_one: {kind: write, steps: [{put: row, key: [0], value: 1}]}
        gateway.write_group: {kind: write, steps: [{parallel: [{put: row, key: [1], value: 1}, {put: row, key: [2], value: 1}, {put: row, key: [3], value: 1}]}]}
        gateway.write_two: {kind: write, steps: [{call: gateway.write_group}, {call: gateway.write_one}]}
      streams:
        - name: shoppers
          rate: [[0, 1], [100, 1]]
          mix:
            - {call: gateway.write_group}
            - {call: gateway.write_two}
            - {call: gateway.write_one, follow_ups: [{call: gateway.write_two}]}
      """;

  private final MixEntry checkoutEntry = parseMix(WORKLOAD).getLast();
  private final LoadStatistics load = new LoadStatistics(List.of());

  @Test
  void checkoutsAreTheDeclaredEntriesOrThoseWithTheMostGroupsOfWrites() {
    assertThat(parseMix(WORKLOAD)).map(MixEntry::isCheckout).containsExactly(false, false, true);
    assertThat(parseMix(WORKLOAD.replace(", follow_ups: [{call: gateway.write_two}]", "")))
        .map(MixEntry::isCheckout)
        .containsExactly(false, true, false);
    assertThat(
            parseMix(
                WORKLOAD.replace(
                    "- {call: gateway.write_group",
                    "- {checkout: true, call: gateway.write_group")))
        .map(MixEntry::isCheckout)
        .containsExactly(true, false, false);
  }

  @Test
  void countsTheFailedAndSlowCheckoutsOfTwentySeconds() {
    for (int second = 0; second < 100; second++) {
      // Each of the two requests of a slow checkout stays below the limit.
      boolean isSlow = second == 9 || second == 10 || second == 11 || second == 30;
      recordCheckout(second, isSlow ? 1100 : 900, /* fails= */ second == 11 || second == 29);
      recordCheckout(second, 1, /* fails= */ second == 45);
    }
    var crash = new Fault(10, OptionalDouble.of(30), new Fault.Crash(), new Fault.Zone(0));
    FaultOutcome outcome = FaultOutcome.of(crash, true, List.of("a"), 10.1, 55.0, null);

    FaultCost cost = outcome.withCost(List.of(outcome), load, 100).cost();

    assertThat(cost.lostCheckoutCount()).isEqualTo(3);
    assertThat(cost.lostCheckoutSeconds()).isEqualTo(1.5);
    assertThat(cost.outage()).isEqualTo(new FaultCost.Phase(20, 40, 1.0 / 80, 0.25, 0));
    assertThat(cost.recovery()).isEqualTo(new FaultCost.Phase(40, 85, 1.0 / 180, 0.25, 0));
  }

  @Test
  void chargesALostCheckoutOnlyToTheLatestFault() {
    for (int second = 0; second < 100; second++) {
      recordCheckout(second, 1, /* fails= */ second == 11 || second == 20 || second == 21);
    }
    var pause = new Fault(10, OptionalDouble.of(3), new Fault.Pause(), new Fault.Zone(0));
    var crash = new Fault(20, OptionalDouble.of(3), new Fault.Crash(), new Fault.Zone(1));
    List<FaultOutcome> faults =
        List.of(
            FaultOutcome.of(pause, true, List.of("a"), 10.1, 13.2, null),
            FaultOutcome.of(crash, true, List.of("b"), 20.1, 30.0, null));

    assertThat(faults)
        .map(fault -> fault.withCost(faults, load, 100).cost().lostCheckoutSeconds())
        .containsExactly(1.0, 2.0);
  }

  private void recordCheckout(int second, long latencyMs, boolean fails) {
    long dueNs = second * RunClock.SECOND_NS;
    Checkout checkout = load.startCheckout(0, checkoutEntry, dueNs);
    for (StreamSpec.Request request : checkoutEntry.requests()) {
      var measurement = load.startMeasurement(0, request.endpoint(), dueNs, checkout);
      if (fails && request.equals(checkoutEntry.requests().getLast())) {
        measurement.recordFailure(Failure.REFUSED);
      } else {
        measurement.recordSuccess(dueNs, dueNs + latencyMs * 1_000_000);
      }
    }
  }

  private static List<MixEntry> parseMix(String text) {
    return WorkloadFile.parse(text, Overrides.NONE)
        .workload()
        .streams()
        .getFirst()
        .mix()
        .getOptions();
  }
}
