package dev.pulsecache.inmemory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SimulatedHostTest {
  private static final long MILLISECOND_NS = 1_000_000;

  @AutoClose
  private final InMemorySimulation simulation =
      new InMemorySimulation(0, CostModel.ofLatencyNs(MILLISECOND_NS), 1);

  private final InMemoryProcess receiver = simulation.createProcess("receiver");

  @Test
  void stealTimeDelaysAProcessAlthoughCoresAreIdle() {
    SimulatedHost host = simulation.createHost(HostCapacity.ofDedicatedHost(1).withStealRatio(0.5));
    InMemoryProcess process = simulation.createProcess("sender", host);
    List<Long> arrivalTimesMs = new ArrayList<>();
    process
        .getLoop()
        .execute(
            () -> {
              process.consumeCpu(10_000 * MILLISECOND_NS);
              process.sendMessage(
                  receiver, () -> arrivalTimesMs.add(receiver.getTimeNs() / MILLISECOND_NS));
            });
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(arrivalTimesMs).hasSize(1).allMatch(timeMs -> Math.abs(timeMs - 15_000) < 750);
  }

  @Test
  void processesShareTheCoresOfTheirHost() {
    SimulatedHost host = simulation.createHost(new HostCapacity(2, 0.5, 0, 0, 0, 100, 0));
    List<Long> arrivalTimesMs = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      InMemoryProcess process = simulation.createProcess("sender-" + index, host);
      process
          .getLoop()
          .execute(
              () -> {
                process.consumeCpu(300 * MILLISECOND_NS);
                process.sendMessage(
                    receiver, () -> arrivalTimesMs.add(receiver.getTimeNs() / MILLISECOND_NS));
              });
    }
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(arrivalTimesMs).hasSize(4).allMatch(timeMs -> Math.abs(timeMs - 1200) < 10);
  }

  @Test
  void fullQueueLimitsThePacketRateButLosesAndReordersNoWrite() {
    SimulatedHost host = simulation.createHost(new HostCapacity(4, 1, MILLISECOND_NS, 0, 0, 50, 0));
    InMemoryProcess sender = simulation.createProcess("sender", host);
    List<List<Integer>> receivedByStream = new ArrayList<>();
    for (int streamIndex = 0; streamIndex < 100; streamIndex++) {
      var stream = new TcpStream(sender, receiver);
      var nextNumber = new AtomicInteger();
      List<Integer> received = new ArrayList<>();
      receivedByStream.add(received);
      sender
          .getLoop()
          .scheduleWithFixedDelay(
              () -> {
                int number = nextNumber.getAndIncrement();
                if (number < 100) {
                  stream.write(() -> received.add(number));
                }
              },
              20 * MILLISECOND_NS);
    }
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(host.getSentPacketCount()).isBetween(1500L, 2000L);
    assertThat(host.getDroppedPacketCount()).isPositive();

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(receivedByStream).containsOnly(IntStream.range(0, 100).boxed().toList());
  }
}
