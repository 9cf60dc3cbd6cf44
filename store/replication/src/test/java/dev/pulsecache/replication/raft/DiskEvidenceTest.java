package dev.pulsecache.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.replication.raft.ModelShard.Host;
import dev.pulsecache.replication.raft.ModelShard.Member;
import dev.pulsecache.replication.raft.ModelShard.Replica;
import dev.pulsecache.replication.raft.ModelTimeline.Origin;
import dev.pulsecache.replication.raft.ModelTimeline.Size;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every combination of disks, hosts and silent members, up to the order of equal members. */
class DiskEvidenceTest {
  static Stream<ModelTimeline> listTimelines() {
    return Stream.of(Size.values())
        .flatMap(
            size ->
                IntStream.rangeClosed(0, size.finalCount / 2)
                    .boxed()
                    .flatMap(
                        laggingCount ->
                            Stream.of(false, true)
                                .map(
                                    hasRestarts ->
                                        new ModelTimeline(size, hasRestarts, laggingCount))));
  }

  static Stream<ModelTimeline> listTimelinesWithRestarts() {
    return listTimelines().filter(timeline -> timeline.hasRestarts);
  }

  @ParameterizedTest
  @MethodSource("listTimelines")
  void majorityOfCurrentDisksKeepsEveryWrite(ModelTimeline timeline) {
    int voterCount = timeline.size.finalCount;
    List<List<Member>> combinations =
        listCombinations(
            timeline,
            listOptions(List.of(Origin.values())),
            members ->
                members.stream().limit(voterCount).filter(member -> !isCurrent(member)).count()
                        <= voterCount / 2
                    && members.stream()
                            .filter(member -> !isCurrent(member) && member.origin() != Origin.EMPTY)
                            .count()
                        <= 2
                    && mayDecideWhileSomeAreSilent(timeline, members));

    assertThat(combinations).isNotEmpty();
    assertThat(
            combinations.parallelStream()
                .map(members -> findFault(timeline, members))
                .filter(Objects::nonNull)
                .limit(3))
        .isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listTimelines")
  void oneCurrentDiskExposesTheRollbackOfAllOthers(ModelTimeline timeline) {
    List<Member> options =
        listOptions(List.of(Origin.CURRENT, Origin.EMPTY, Origin.OLD_START, Origin.OLD_LOG))
            .stream()
            .filter(member -> !member.isSilent())
            .toList();
    // The members of equal roles are sorted, so the first is current if one with both writes is.
    for (List<Member> members :
        listCombinations(timeline, options, prefix -> isCurrent(prefix.getFirst()))) {
      var shard = new ModelShard(timeline, members);

      shard.runRounds(shard.replicas.reversed());

      assertThat(findLoss(shard)).as("%s", members).isNull();
    }
  }

  /** With proofs, the two others have started again on hosts from which they had moved. */
  @ParameterizedTest
  @MethodSource("listTimelinesWithRestarts")
  void copiesFromBeforeARestartDoNotOutvoteTheCurrentDisk(ModelTimeline timeline) {
    List<Member> options =
        Stream.of(
                createMembers(
                    Origin.CURRENT, Host.RUNNING, Host.PROVEN, Host.REBOOTED, Host.RECORD_MISSING),
                createMembers(Origin.OLD_START, Host.PROVEN, Host.REBOOTED, Host.RECORD_MISSING),
                createMembers(Origin.EMPTY, Host.REBOOTED))
            .flatMap(List::stream)
            .toList();
    int upToDateCount = timeline.size.finalCount - timeline.laggingCount;
    for (List<Member> members :
        listCombinations(
            timeline,
            options,
            prefix ->
                prefix.size() != upToDateCount
                    || prefix.stream().anyMatch(DiskEvidenceTest::isCurrent))) {
      var shard = new ModelShard(timeline, members);

      shard.runRounds(shard.replicas.reversed());

      assertThat(findLoss(shard)).as("%s", members).isNull();
    }
  }

  /** The operator would then accept the loss with the earlier copy. */
  @Test
  void copyThatIsBehindItsRecordDoesNotYieldToAnEarlierCopy() {
    var shard =
        new ModelShard(
            new ModelTimeline(Size.THREE, /* hasRestarts= */ true, /* laggingCount= */ 0),
            List.of(
                new Member(Origin.OLD_LOG, Host.RECORD_AHEAD, /* isSilent= */ false),
                new Member(Origin.OLD_START, Host.REBOOTED, /* isSilent= */ false),
                new Member(Origin.EMPTY, Host.REBOOTED, /* isSilent= */ false)));

    shard.runRounds(shard.replicas);

    assertThat(shard.replicas.getFirst().isSuperseded).isFalse();
  }

  @Test
  void copyThatIsBehindItsRecordExposesEarlierCopies() {
    ModelShard shard = createTwoOldCopiesBeside(Origin.OLD_LOG, Host.RECORD_AHEAD);

    shard.runRounds(shard.replicas);

    assertThat(shard.admittedLogs).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value =
          "The disks and proofs equal those of a majority that restarts while the third is down",
      withExceptions = AssertionError.class)
  void originalsOfMovedReplicasDoNotServeWhileTheCurrentOneIsSilent() {
    ModelShard shard = createTwoOldCopiesBeside(Origin.CURRENT, Host.RUNNING);

    shard.runRounds(shard.replicas.subList(1, 3));

    assertThat(findLoss(shard)).isNull();
  }

  @Test
  void oneOldDiskBesideALaggingOneNeedsNoOperatorAfterAReboot() {
    var shard =
        new ModelShard(
            new ModelTimeline(Size.THREE, /* hasRestarts= */ true, /* laggingCount= */ 1),
            Stream.of(Origin.OLD_START, Origin.CURRENT, Origin.CURRENT)
                .map(origin -> new Member(origin, Host.REBOOTED, /* isSilent= */ false))
                .toList());

    shard.runRounds(shard.replicas);

    assertThat(shard.replicas).allMatch(Replica::isRunning);
  }

  @Test
  @ExpectedToFail(
      value = "The disks equal the only current one beside two from before a restore",
      withExceptions = AssertionError.class)
  void diskOfALaterStoreWithoutItsRecordNeedsNoOperator() {
    var current = new Member(Origin.CURRENT, Host.PROVEN, /* isSilent= */ false);
    var foreign = new Member(Origin.LATER_STORE, Host.RECORD_MISSING, /* isSilent= */ false);
    var shard =
        new ModelShard(
            new ModelTimeline(Size.THREE, /* hasRestarts= */ false, /* laggingCount= */ 0),
            List.of(current, current, foreign));

    shard.runRounds(shard.replicas);

    assertThat(shard.replicas).allMatch(Replica::isRunning);
  }

  private static ModelShard createTwoOldCopiesBeside(Origin origin, Host host) {
    var old = new Member(Origin.OLD_START, Host.PROVEN, /* isSilent= */ false);
    return new ModelShard(
        new ModelTimeline(Size.THREE, /* hasRestarts= */ true, /* laggingCount= */ 0),
        List.of(new Member(origin, host, /* isSilent= */ false), old, old));
  }

  private static List<Member> createMembers(Origin origin, Host... hosts) {
    return Stream.of(hosts).map(host -> new Member(origin, host, /* isSilent= */ false)).toList();
  }

  private static @Nullable String findFault(ModelTimeline timeline, List<Member> members) {
    for (boolean isReversed : List.of(false, true)) {
      var shard = new ModelShard(timeline, members);
      List<Replica> replicas = isReversed ? shard.replicas.reversed() : shard.replicas;
      shard.runRounds(replicas.stream().filter(replica -> !replica.member.isSilent()).toList());
      shard.runRounds(replicas);
      if ((isAmbiguous(timeline, members) || blocksGrowth(timeline, members))
          && !replicas.stream().allMatch(Replica::isRunning)) {
        for (Replica replica : shard.replicas) {
          if (!isCurrent(replica.member) && !replica.isRunning()) {
            if (shard.replicas.indexOf(replica) < timeline.size.finalCount) {
              replica.disk.memberCount = timeline.size.finalCount;
            }
            replica.emptyDisk();
          }
        }
        shard.runRounds(replicas);
      }
      String fault = findLoss(shard);
      if (fault == null && !replicas.stream().allMatch(Replica::isRunning)) {
        fault = "a replica stays down";
      }
      if (fault != null) {
        return fault + ": " + members;
      }
    }
    return null;
  }

  /**
   * Returns whether the disks and hosts may equal those of a case with another right answer. Only
   * then may the shard wait for the operator. See journal/one-history-per-shard.md.
   */
  private static boolean isAmbiguous(ModelTimeline timeline, List<Member> members) {
    int voterCount = timeline.size.finalCount;
    List<Host> upToDateHosts =
        members.stream()
            .limit(voterCount - timeline.laggingCount)
            .filter(DiskEvidenceTest::isCurrent)
            .map(Member::host)
            .toList();
    return members.stream().filter(member -> member.host() == Host.RUNNING).count()
            <= voterCount / 2
        && members.stream()
            .anyMatch(
                member -> {
                  boolean isTrusted = member.host() != Host.RECORD_MISSING;
                  return switch (member.origin()) {
                    case PARTIAL_CLONE ->
                        isTrusted || !Set.copyOf(upToDateHosts).equals(Set.of(Host.RUNNING));
                    case LATER_STORE, LATER_CLONE -> !upToDateHosts.contains(Host.RUNNING);
                    case EARLIER_CLONE ->
                        !timeline.hasRestarts && !upToDateHosts.contains(Host.RUNNING);
                    case CURRENT, EMPTY, OLD_START, OLD_LOG, EARLIER_STORE -> false;
                  };
                });
  }

  /** An earlier member that counts five needs the operator to withdraw the change. */
  private static boolean blocksGrowth(ModelTimeline timeline, List<Member> members) {
    return timeline.createDisks(members.stream().map(Member::origin).toList()).stream()
        .limit(timeline.size.finalCount)
        .anyMatch(disk -> disk.memberCount > timeline.size.finalCount);
  }

  /** Without enough witnesses, silent members only delay the start, as the groups of three show. */
  private static boolean mayDecideWhileSomeAreSilent(ModelTimeline timeline, List<Member> members) {
    long otherCount =
        members.stream()
            .limit(timeline.size.finalCount)
            .filter(
                member ->
                    member.isSilent()
                        || (member.host() != Host.RUNNING && member.host() != Host.PROVEN))
            .count();
    return timeline.size == Size.THREE
        || otherCount <= timeline.size.finalCount / 2
        || members.stream().noneMatch(Member::isSilent);
  }

  private static @Nullable String findLoss(ModelShard shard) {
    if (shard.replicas.stream()
        .anyMatch(replica -> isCurrent(replica.member) && replica.isSuperseded)) {
      return "a current disk is set aside";
    }
    return shard.admittedLogs.stream().allMatch(ModelTimeline.ACKNOWLEDGED_WRITES::equals)
        ? null
        : "a start accepts another log";
  }

  private static boolean isCurrent(Member member) {
    return member.origin() == Origin.CURRENT;
  }

  private static List<Member> listOptions(List<Origin> origins) {
    List<Member> options = new ArrayList<>();
    for (Origin origin : origins) {
      List<Host> hosts =
          switch (origin) {
            case CURRENT -> List.of(Host.RUNNING, Host.PROVEN, Host.REBOOTED);
            case EMPTY -> List.of(Host.REBOOTED);
            // A store that has run on the same hosts has left its proofs.
            case EARLIER_STORE, LATER_STORE ->
                List.of(Host.PROVEN, Host.REBOOTED, Host.RECORD_MISSING);
            default -> List.of(Host.REBOOTED, Host.RECORD_MISSING);
          };
      for (Host host : hosts) {
        options.add(new Member(origin, host, /* isSilent= */ false));
        options.add(new Member(origin, host, /* isSilent= */ true));
      }
    }
    return options;
  }

  /** Returns the lists of {@code options} whose prefixes all satisfy {@code filter}. */
  private static List<List<Member>> listCombinations(
      ModelTimeline timeline, List<Member> options, Predicate<List<Member>> filter) {
    Size size = timeline.size;
    List<List<Member>> combinations = List.of(List.of());
    for (int index = 0; index < size.getListedCount(); index++) {
      boolean startsRole =
          index == 0
              || index == size.initialCount
              || index == size.finalCount - timeline.laggingCount;
      boolean isAdded = index >= size.finalCount;
      combinations =
          combinations.stream()
              .flatMap(
                  prefix ->
                      options.stream()
                          .skip(startsRole ? 0 : options.indexOf(prefix.getLast()))
                          .filter(member -> !isAdded || hasDiskBeforeGrowth(member.origin()))
                          .map(
                              member -> Stream.concat(prefix.stream(), Stream.of(member)).toList()))
              .filter(filter)
              .toList();
    }
    return combinations;
  }

  private static boolean hasDiskBeforeGrowth(Origin origin) {
    return switch (origin) {
      case CURRENT, OLD_START, OLD_LOG, PARTIAL_CLONE -> false;
      default -> true;
    };
  }
}
