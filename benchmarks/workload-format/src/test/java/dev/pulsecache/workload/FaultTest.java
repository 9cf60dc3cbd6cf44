package dev.pulsecache.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultTest {
  @ParameterizedTest
  @CsvSource({"0.001, 1", "0.1, 3", "0.11, 4", "1, 30"})
  void hostsTargetSelectsWholeHostsInAnyOrderOfProcesses(double share, int expectedHostCount) {
    List<ProcessConfig> processes =
        IntStream.range(0, 60).mapToObj(FaultTest::createProcess).toList();
    var target = new Fault.Hosts(share);

    List<ProcessConfig> selected = target.selectProcesses(processes);

    assertThat(selected)
        .hasSize(2 * expectedHostCount)
        .hasSameElementsAs(target.selectProcesses(processes.reversed()));
    assertThat(selected.stream().map(process -> process.linkAddress().host()).distinct())
        .hasSize(expectedHostCount);
  }

  private static ProcessConfig createProcess(int index) {
    String host = "host" + index % 30;
    return new InstanceConfig(
        "pages-" + index,
        "pages",
        new Address(host, 1000 + index),
        new Address(host, 2000 + index),
        null);
  }
}
