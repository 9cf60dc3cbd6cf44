package dev.pulsecache.launcher.local;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.replication.disk.DataDirectory;
import dev.pulsecache.replication.disk.LossAcceptance;
import dev.pulsecache.replication.disk.SyncRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to start a shard without its latest data. A minority may have any disks, because it
 * catches up from its peers. But replicas cannot detect that they are all empty, or that most are
 * old: to them, that is a valid shard.
 */
final class DataCheck {
  /**
   * Why a replica's directory does not hold its latest data.
   *
   * @param isEmpty whether the directory exists and has no data. The replicas themselves handle a
   *     majority of those, and the operator's decision to run on the other disks.
   */
  private record Problem(ReplicaConfig replica, String description, boolean isEmpty) {}

  private final StateDirectory state;
  private final DataLocations locations;
  private final LaunchOptions options;
  private final List<ReplicaConfig> previousReplicas;

  /** The {@code previous} file, if any, is the one that this start replaces. */
  DataCheck(
      StateDirectory state,
      DataLocations locations,
      LaunchOptions options,
      @Nullable ClusterConfig previous) {
    this.state = state;
    this.locations = locations;
    this.options = options;
    this.previousReplicas =
        previous == null
            ? List.of()
            : DataLocations.listReplicas(previous).stream()
                .filter(replica -> DataDirectory.isInitialized(replica.dataDirectory()))
                .filter(replica -> !locations.isUnused(replica.id()))
                .toList();
  }

  /**
   * Returns a message for each directory that starting {@code processes} creates or replaces.
   *
   * @throws InvalidInputException if a shard might lose acknowledged writes
   */
  List<String> checkStart(ClusterConfig config, List<? extends ProcessConfig> processes) {
    List<String> notices = new ArrayList<>();
    for (ShardConfig shard : config.store().shards()) {
      List<ReplicaConfig> stopped =
          shard.replicas().stream()
              .filter(replica -> options.isLocal(replica) || processes.contains(replica))
              .filter(replica -> state.findProcess(replica.id()).isEmpty())
              .toList();
      List<ReplicaConfig> starting = stopped.stream().filter(processes::contains).toList();
      if (starting.isEmpty()) {
        continue;
      }
      checkReplicaIds(shard);
      List<Problem> problems =
          stopped.stream()
              .map(replica -> findProblem(config, replica))
              .filter(Objects::nonNull)
              .toList();
      if (problems.size() == shard.replicas().size()
          || (problems.size() >= shard.getMajority()
              && !problems.stream().allMatch(Problem::isEmpty))) {
        throw createRefusal(shard, problems);
      }
      problems.stream()
          .filter(problem -> starting.contains(problem.replica()))
          .forEach(problem -> notices.add(describe(problem) + ". It will copy its peers' data."));
      if (problems.isEmpty()
          && starting.stream()
              .noneMatch(replica -> DataDirectory.isInitialized(replica.dataDirectory()))) {
        notices.add(
            "Creating empty data directories for shard %d: %s"
                .formatted(
                    shard.index(), starting.stream().map(ReplicaConfig::dataDirectory).toList()));
      }
    }
    return notices;
  }

  /** Returns whether the directory of {@code replica} has data, but not its latest. */
  boolean isSuperseded(ClusterConfig config, ReplicaConfig replica) {
    Problem problem = findProblem(config, replica);
    return DataDirectory.isInitialized(replica.dataDirectory())
        && problem != null
        && !problem.isEmpty();
  }

  private void checkReplicaIds(ShardConfig shard) {
    Set<String> usedIds = new TreeSet<>(locations.listReplicaIds(shard.index()));
    previousReplicas.stream()
        .filter(replica -> replica.shardIndex() == shard.index())
        .forEach(replica -> usedIds.add(replica.id()));
    List<String> listedIds = shard.replicas().stream().map(ReplicaConfig::id).toList();
    if (!listedIds.containsAll(usedIds)) {
      throw new InvalidInputException(
          "Shard %d lists the replicas %s, but its data in %s belongs to %s; list those, set store.replicas to their count, or choose another state directory"
              .formatted(shard.index(), listedIds, state.root(), usedIds));
    }
  }

  private @Nullable Problem findProblem(ClusterConfig config, ReplicaConfig replica) {
    try {
      Path recordFile = SyncRecordLocation.getFile(config, replica, state);
      if (new LossAcceptance(recordFile, replica.dataDirectory()).isValid()) {
        return null;
      }
      Problem problem = findLocationProblem(replica);
      if (problem != null) {
        return problem;
      }
      return switch (SyncRecord.compareWithData(recordFile, replica.dataDirectory())) {
        case CONSISTENT -> null;
        case RECORD_MISSING -> new Problem(replica, "lacks its sync record " + recordFile, false);
        case DATA_BEHIND, DATA_FORKED ->
            locations.findEntry(replica.id()) == null
                ? null
                : new Problem(replica, "is a copy from before the last write", false);
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable Problem findLocationProblem(ReplicaConfig replica) {
    Path directory = replica.dataDirectory();
    DataLocations.Entry entry = locations.findEntry(replica.id());
    List<Path> history = entry == null ? List.of() : entry.paths();
    List<Path> latestCandidates = new ArrayList<>(history.reversed().stream().limit(1).toList());
    previousReplicas.stream()
        .filter(previous -> previous.id().equals(replica.id()))
        .forEach(previous -> latestCandidates.addFirst(previous.dataDirectory()));
    if (latestCandidates.isEmpty() || locations.isUnused(replica.id())) {
      return null;
    }
    if (!DataDirectory.isInitialized(directory)) {
      boolean exists = Files.isDirectory(directory);
      Path latest = latestCandidates.getFirst();
      String location = latest.equals(directory) ? "" : "; its data was in " + latest;
      return new Problem(replica, (exists ? "is empty" : "does not exist") + location, exists);
    }
    for (Path latest : latestCandidates) {
      boolean isMoved =
          !DataDirectory.isInitialized(latest)
              && (!history.contains(directory)
                  || (entry != null && entry.hasLatestStart(directory)));
      if (!latest.equals(directory) && !isMoved) {
        return new Problem(replica, "may be older than " + latest, false);
      }
    }
    if (entry != null && !entry.directoryId().isEmpty() && !entry.hasDirectoryId(directory)) {
      return DataLocations.Entry.hasNeverJoined(directory)
          ? new Problem(replica, "is empty", true)
          : new Problem(replica, "is not the directory that this cluster last used", false);
    }
    if (entry != null && entry.hasEarlierStart(directory)) {
      return new Problem(replica, "is a copy from before the last start", false);
    }
    return null;
  }

  private static String describe(Problem problem) {
    return "data_directory %s of %s %s"
        .formatted(
            problem.replica().dataDirectory(), problem.replica().id(), problem.description());
  }

  private InvalidInputException createRefusal(ShardConfig shard, List<Problem> problems) {
    return new InvalidInputException(
        """
        Shard %d would start without its latest data:
        %s
        Restore or mount the directories, or correct data_directory. To use them as they are, and \
        accept the loss of any newer data, list them in %s, remove these replicas from any directory \
        FILE.replicas beside the cluster file, and run pulse store accept-loss --shard %1$d --state-dir \
        %s. To start with no data, remove them from %s instead of running that command.\
        """
            .formatted(
                shard.index(),
                problems.stream()
                    .map(problem -> "  " + describe(problem))
                    .collect(Collectors.joining("\n")),
                state.getClusterFile(),
                state.root(),
                state.getDataLocationsFile()));
  }
}
