package dev.pulsecache.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Prints the commit latency and the CPU time of three replicas in this process, under a closed
 * loop. The argument is an empty directory on the disk to measure.
 */
final class CommitBenchmark {
  private final ReplicatedLog log;
  private final byte[] data;
  private final long endNs;
  private final List<Long> latenciesNs = new ArrayList<>();
  private final CompletableFuture<List<Long>> result = new CompletableFuture<>();

  private CommitBenchmark(ReplicatedLog log, int entryBytes, int durationS) {
    this.log = log;
    data = new byte[entryBytes];
    endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationS);
  }

  static void main(String[] arguments) throws IOException {
    try (var group = new TestGroup(Path.of(arguments[0]), "a", "b", "c")) {
      for (Member member : group.getMembers()) {
        group.startReplica(
            member.id(),
            new RecordingStateMachine() {
              @Override
              public synchronized void applyEntry(long term, long index, byte[] data) {}
            });
      }
      measureCommits(group, "warm-up", 256, 1, 10);
      measureCommits(group, "lone", 256, 1, 4);
      measureCommits(group, "pipelined", 256, 256, 3);
      measureCommits(group, "large", 64 << 10, 1, 3);
      long startNs = System.nanoTime();
      group.stopReplica(group.waitForLeader().id);
      group.writeValues("after failover");
      System.out.printf("failover: %d ms%n", (System.nanoTime() - startNs) / 1_000_000);
    }
  }

  private static void measureCommits(
      TestGroup group, String name, int entryBytes, int concurrency, int durationS) {
    long startCpuNs = getCpuTimeNs();
    List<Long> latenciesNs =
        group
            .waitForLeader()
            .callLog(
                log -> new CommitBenchmark(log, entryBytes, durationS).startProposals(concurrency))
            .join();
    long cpuNs = getCpuTimeNs() - startCpuNs;
    Collections.sort(latenciesNs);
    int count = latenciesNs.size();
    System.out.printf(
        "%s (%d B, %d outstanding): %d entries/s, p50 %d us, p99 %d us, CPU %.1f us/entry%n",
        name,
        entryBytes,
        concurrency,
        count / durationS,
        latenciesNs.get(count / 2) / 1000,
        latenciesNs.get(count - 1 - count / 100) / 1000,
        cpuNs / 1000.0 / count);
  }

  private static long getCpuTimeNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private CompletableFuture<List<Long>> startProposals(int concurrency) {
    for (int i = 0; i < concurrency; i++) {
      proposeEntry();
    }
    return result;
  }

  private void proposeEntry() {
    long startNs = System.nanoTime();
    var _ =
        log.proposeEntry(data)
            .whenComplete(
                (_, cause) -> {
                  latenciesNs.add(System.nanoTime() - startNs);
                  if (cause != null) {
                    result.completeExceptionally(cause);
                  } else if (startNs < endNs) {
                    proposeEntry();
                  } else if (!result.isDone()) {
                    result.complete(new ArrayList<>(latenciesNs));
                  }
                });
  }
}
