package dev.pulsecache.launcher.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.protocol.MemoryLimits;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapOptionsTest {
  private static final MemoryLimits BUDGETS = new MemoryLimits(64 << 20, 32 << 20);
  private static final Address ADDRESS = Address.ofLoopback(1);
  private static final ProcessConfig INSTANCE =
      new InstanceConfig("prices-0", "prices", ADDRESS, ADDRESS, null, null);
  private static final ProcessConfig REPLICA =
      new ReplicaConfig("store-0-0", 0, ADDRESS, ADDRESS, ADDRESS, Path.of("data"), null);
  private static final MachineMemory HOST = new MachineMemory(64L << 30, 64L << 30);
  private static final MachineMemory CONTAINER = new MachineMemory(1L << 30, 64L << 30);

  private static List<String> listOptions(
      ProcessConfig process, MachineMemory machine, int processCount, String... userOptions) {
    return HeapOptions.select(BUDGETS, process, List.of(userOptions), machine, processCount)
        .limitOptions();
  }

  @Test
  void containerLimitSizesTheHeapAndBudgetsOfItsOnlyProcess() {
    for (ProcessConfig process : List.of(INSTANCE, REPLICA)) {
      assertThat(listOptions(process, CONTAINER, 1))
          .containsExactly("-Xmx620m", "-Dpulse.cacheBytes=191260262");
    }
  }

  @Test
  void budgetsSizeTheHeapOnAHostAndInASharedContainer() {
    assertThat(listOptions(INSTANCE, HOST, 1)).containsExactly("-Xmx400m");
    assertThat(listOptions(INSTANCE, CONTAINER, 2)).containsExactly("-Xmx400m");
    assertThat(listOptions(REPLICA, HOST, 1)).isEmpty();
  }

  @Test
  void heapLimitOfTheUserReplacesThePlan() {
    assertThat(listOptions(INSTANCE, CONTAINER, 1, "-XX:MaxRAMPercentage=50")).isEmpty();
  }

  @Test
  void readsTheMemoryOfThisMachine() {
    MachineMemory machine = MachineMemory.read();

    assertThat(machine.usableBytes()).isBetween(64L << 20, machine.physicalBytes());
  }
}
