package dev.pulsecache.bench.fault;

import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.expression.ListValue;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws a schedule of faults for a workload's scored period. Equal seeds give equal schedules. */
public final class RandomFaults {
  /** Durations are log-uniform, so that they fall on both sides of every protocol timeout. */
  private static final double MIN_DURATION_S = 0.2;

  private static final double MAX_DURATION_S = 6;

  private final Workload workload;
  private final int shardCount;
  private final RandomGenerator random;

  public RandomFaults(Workload workload, int shardCount, long seed) {
    this.workload = workload;
    this.shardCount = shardCount;
    this.random = new SplittableRandom(seed);
  }

  /** Returns one fault at a random time within each of {@code count} equal intervals. */
  public List<Fault> drawFaults(int count) {
    double intervalS = (workload.durationS() - workload.warmupS()) / (count + 1.0);
    return IntStream.range(0, count)
        .mapToObj(
            index -> drawFault(workload.warmupS() + (index + random.nextDouble()) * intervalS))
        .toList();
  }

  private Fault drawFault(double atS) {
    var durationS =
        OptionalDouble.of(
            MIN_DURATION_S * Math.pow(MAX_DURATION_S / MIN_DURATION_S, random.nextDouble()));
    Workload.Service service = drawElement(workload.services());
    var allInstances = new Fault.AllInstances(List.of(service.name()));
    return switch (random.nextInt(20)) {
      case 0 -> new Fault(atS, durationS, new Fault.Crash(), new Fault.AllCaches());
      case 1 -> new Fault(atS, durationS, new Fault.RollingRestart(), allInstances);
      case 2 -> new Fault(atS, durationS, new Fault.Resize(1.5), allInstances);
      case 3, 4 -> new Fault(atS, durationS, new Fault.DiskLoss(), drawStoreTarget());
      default ->
          new Fault(
              atS,
              durationS,
              drawProcessAction(),
              random.nextInt(5) < 2
                  ? drawStoreTarget()
                  : new Fault.Instance(service.name(), random.nextInt(service.instanceCount())));
    };
  }

  private Fault.Action drawProcessAction() {
    return switch (random.nextInt(8)) {
      case 0, 1 -> new Fault.Crash();
      case 2, 3 -> new Fault.Pause();
      case 4, 5 -> new Fault.Partition(random.nextBoolean(), /* cutsBalancer= */ false);
      case 6 ->
          new Fault.Delay(
              Duration.ofMillis(random.nextInt(1200)), Duration.ofMillis(random.nextInt(300)));
      default -> new Fault.ClockStep(random.nextLong(-60_000, 60_000));
    };
  }

  private Fault.Target drawStoreTarget() {
    if (workload.tables().isEmpty() || random.nextBoolean()) {
      return new Fault.StoreReplica(
          random.nextInt(shardCount), random.nextInt(ShardConfig.MIN_REPLICA_COUNT));
    }
    TableSpec table = drawElement(workload.tables());
    return new Fault.RowLeader(
        table, ListValue.ofLongs(random.longs(table.keyNames().size(), 0, 1000).toArray()));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
