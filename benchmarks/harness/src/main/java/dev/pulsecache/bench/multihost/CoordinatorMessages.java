package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.cluster.Sample;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.load.LoadStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What hosts and generators send to the coordinator. Every request is idempotent. */
final class CoordinatorMessages {
  /** POST an {@link Arrival}; the answer is whether its barrier is open. */
  static final String ARRIVE = "/multihost/arrive";

  /** GET the time of the run in nanoseconds. */
  static final String CLOCK = "/multihost/clock";

  /** POST a {@link Progress}. */
  static final String PROGRESS = "/multihost/progress";

  /** POST a {@link Chunk}. */
  static final String UPLOAD = "/multihost/upload";

  static final int PROGRESS_INTERVAL_S = 5;

  private CoordinatorMessages() {}

  /** A participant; {@code nonce} distinguishes two generators that claim one index. */
  record Sender(String name, long nonce) {}

  /**
   * A participant has reached a barrier.
   *
   * @param problems at {@link Stage#PROBED} the unreachable hosts, otherwise failures
   * @param faults by their index in the workload
   */
  record Arrival(
      Sender sender,
      Stage stage,
      List<String> problems,
      List<String> outOfMemoryIds,
      Map<Integer, FaultOutcome> faults) {}

  /**
   * One round of samples.
   *
   * @param requests a generator's requests since its previous such snapshot
   */
  record Progress(
      Sender sender,
      Sample host,
      List<Sample> processes,
      LoadStatistics.@Nullable Snapshot requests) {}

  /** The files of a generator. */
  enum FileKind {
    STATISTICS,
    CLOCK_EXCHANGES,
    HISTORY;

    String getFileName(String generatorName) {
      return generatorName + "." + name().toLowerCase(Locale.ROOT);
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Chunk(Sender sender, FileKind kind, long offset, byte[] bytes) {}
}
