package dev.pulsecache.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Proposes unique values to every replica that claims to lead, and records the acknowledged ones.
 */
final class BackgroundWriter implements AutoCloseable {
  private final TestGroup group;
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final Set<String> acknowledgedValues = ConcurrentHashMap.newKeySet();
  private final Set<String> refusedValues = ConcurrentHashMap.newKeySet();
  private long proposalCount;

  BackgroundWriter(TestGroup group) {
    this.group = group;
    var _ = executor.scheduleWithFixedDelay(this::proposeValues, 0, 2, TimeUnit.MILLISECONDS);
  }

  void waitForProgress() {
    int initialCount = acknowledgedValues.size();
    TestGroup.waitUntil(() -> acknowledgedValues.size() >= initialCount + 20);
  }

  /** Stops, and checks that all replicas agree on every acknowledged value and no refused one. */
  void verifyReplicas() {
    close();
    group.writeValues("last");
    TestGroup.waitUntil(
        () ->
            group.getReplicas().stream()
                    .map(replica -> replica.stateMachine.getValues())
                    .distinct()
                    .count()
                == 1);
    List<String> values = group.getReplicas().getFirst().stateMachine.getValues();
    assertThat(values.stream().filter(acknowledgedValues::contains).sorted().toList())
        .isEqualTo(acknowledgedValues.stream().sorted().toList());
    assertThat(values).noneMatch(refusedValues::contains);
  }

  @Override
  public void close() {
    executor.close();
  }

  private void proposeValues() {
    group.getReplicas().stream().filter(TestReplica::isLeader).forEach(this::proposeValue);
  }

  private void proposeValue(TestReplica leader) {
    String value = "value-" + proposalCount++;
    var _ =
        leader
            .proposeValue(value)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    acknowledgedValues.add(value);
                  } else if (failure.getCause() instanceof NotLeaderException) {
                    refusedValues.add(value);
                  }
                });
  }
}
