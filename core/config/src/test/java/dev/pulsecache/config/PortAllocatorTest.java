package dev.pulsecache.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
  @Test
  void avoidsPortsOfOutgoingConnections() {
    assertThat(IntStream.of(PortAllocator.listCandidatePorts(16_384, 65_535)))
        .hasSize(6_384)
        .allMatch(port -> port < 16_384);
    assertThat(IntStream.of(PortAllocator.listCandidatePorts(1_024, 65_535)))
        .isNotEmpty()
        .allMatch(port -> port % 2 == 1);
  }

  @Test
  void allocatesDistinctPortsConcurrently() throws Exception {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Address> allocation = PortAllocator::allocateAddress;
      assertThat(executor.invokeAll(Collections.nCopies(200, allocation)))
          .map(Future::resultNow)
          .doesNotHaveDuplicates();
    }
  }
}
