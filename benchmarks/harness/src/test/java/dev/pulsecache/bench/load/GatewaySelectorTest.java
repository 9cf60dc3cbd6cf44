package dev.pulsecache.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.config.Address;
import dev.pulsecache.workload.expression.ListValue;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewaySelectorTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 10})
  void leastRequestsAvoidsAGatewayThatDoesNotAnswer(int gatewayCount) {
    List<Address> gateways =
        IntStream.rangeClosed(1, gatewayCount).mapToObj(Address::ofLoopback).toList();
    var selector = new GatewaySelector(Balancing.LEAST_REQUESTS, () -> 0);
    selector.setGateways(
        gateways.stream().map(address -> new GatewayStatus(address, null, true)).toList());
    var random = new SplittableRandom(1);
    List<Address> selected = new ArrayList<>();

    for (int count = 0; count < 1000; count++) {
      selected.add(selector.acquireGateway(new Invocation(null, ListValue.of()), null, random));
      if (!selected.getLast().equals(gateways.getFirst())) {
        selector.releaseGateway(selected.getLast(), /* hasFailed= */ false);
      }
    }

    assertThat(selected).containsAll(gateways).containsOnlyOnce(gateways.getFirst());
  }
}
