package dev.pulsecache.replication.raft;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The past of one shard and of other stores with its names, and each disk that it leaves. */
final class ModelTimeline {
  enum Origin {
    CURRENT,
    EMPTY,
    /** A copy from before the restarts and the growth. */
    OLD_START,
    /** A copy from after them. */
    OLD_LOG,
    EARLIER_STORE,
    LATER_STORE,
    /** A copy that has run in a second cluster, before the original's restarts. */
    EARLIER_CLONE,
    LATER_CLONE,
    /** The second cluster had copies of a bare majority, and ran after trust-disk. */
    PARTIAL_CLONE
  }

  enum Size {
    THREE(3, 3),
    FIVE(5, 5),
    /** The cluster file lists five members, and the shard still counts three. */
    GROWING(3, 3),
    GROWN(3, 5);

    final int initialCount;
    final int finalCount;

    Size(int initialCount, int finalCount) {
      this.initialCount = initialCount;
      this.finalCount = finalCount;
    }

    int getListedCount() {
      return this == THREE ? 3 : 5;
    }
  }

  static final List<String> ACKNOWLEDGED_WRITES = List.of("first", "second");
  private static final int ORIGINAL_TERM = 1;

  /** A foreign log is the most advanced one, and would replace the others. */
  private static final int FOREIGN_TERM = 9;

  final Size size;

  /** This many of the last members have missed the restarts and the second write. */
  final int laggingCount;

  final boolean hasRestarts;
  private final Map<Origin, List<ModelDisk>> disks = new EnumMap<>(Origin.class);
  private long time;

  ModelTimeline(Size size, boolean hasRestarts, int laggingCount) {
    this.size = size;
    this.hasRestarts = hasRestarts;
    this.laggingCount = laggingCount;
    disks.put(Origin.EMPTY, addDisks(List.of(), size.getListedCount()));
    disks.put(Origin.EARLIER_STORE, runElsewhere(List.of()));
    List<ModelDisk> original = addDisks(List.of(), size.initialCount);
    startDisks(original);
    original.forEach(disk -> disk.appendWrite("first", ORIGINAL_TERM));
    disks.put(Origin.OLD_START, copyDisks(original));
    disks.put(Origin.EARLIER_CLONE, runElsewhere(original));
    if (size == Size.GROWN) {
      original = addDisks(original, size.finalCount);
      startDisks(original.subList(size.initialCount, size.finalCount), original);
      for (ModelDisk disk : original) {
        disk.copyLog(original.getFirst());
      }
    }
    List<ModelDisk> running = original.subList(0, size.finalCount - laggingCount);
    if (hasRestarts) {
      startDisks(running);
    }
    disks.put(Origin.OLD_LOG, copyDisks(original));
    running.forEach(disk -> disk.appendWrite("second", ORIGINAL_TERM));
    disks.put(Origin.CURRENT, original);
    disks.put(Origin.LATER_CLONE, runElsewhere(disks.get(Origin.OLD_START)));
    disks.put(Origin.LATER_STORE, runElsewhere(List.of()));
  }

  long getTime() {
    return time;
  }

  /** Returns new copies of the disks of {@code origins}, by member index. */
  List<ModelDisk> createDisks(List<Origin> origins) {
    List<ModelDisk> partialClone = copyDisks(disks.get(Origin.OLD_LOG));
    List<ModelDisk> cloneMajority =
        IntStream.range(0, partialClone.size())
            .boxed()
            .sorted((first, second) -> origins.get(second).compareTo(origins.get(first)))
            .limit(size.finalCount / 2 + 1)
            .map(partialClone::get)
            .toList();
    for (ModelDisk disk : cloneMajority) {
      disk.registerStart(time + 1, cloneMajority);
      disk.isOriginal = false;
      disk.appendWrite("foreign", FOREIGN_TERM);
    }
    List<ModelDisk> selection = new ArrayList<>();
    for (int index = 0; index < origins.size(); index++) {
      Origin origin = origins.get(index);
      List<ModelDisk> source = origin == Origin.PARTIAL_CLONE ? partialClone : disks.get(origin);
      ModelDisk disk =
          (index < source.size() ? source : disks.get(Origin.EMPTY)).get(index).createCopy();
      if (size == Size.GROWING && index < size.initialCount && origin == Origin.EMPTY) {
        disk.memberCount = size.initialCount;
      }
      selection.add(disk);
    }
    return selection;
  }

  @Override
  public String toString() {
    return "%s, hasRestarts=%s, laggingCount=%d".formatted(size, hasRestarts, laggingCount);
  }

  private List<ModelDisk> runElsewhere(List<ModelDisk> sources) {
    List<ModelDisk> copies = addDisks(copyDisks(sources), size.getListedCount());
    startDisks(copies);
    copies.getFirst().appendWrite("foreign", FOREIGN_TERM);
    copies.forEach(disk -> disk.copyLog(copies.getFirst()));
    return copies;
  }

  private void startDisks(List<ModelDisk> group) {
    startDisks(group, group);
  }

  private void startDisks(List<ModelDisk> starting, List<ModelDisk> quorum) {
    starting.forEach(disk -> disk.registerStart(++time, quorum));
  }

  private static List<ModelDisk> addDisks(List<ModelDisk> existing, int memberCount) {
    List<ModelDisk> group = new ArrayList<>(existing);
    for (int index = group.size(); index < memberCount; index++) {
      group.add(new ModelDisk(Character.toString('a' + index), memberCount));
    }
    group.forEach(disk -> disk.memberCount = memberCount);
    return group;
  }

  private static List<ModelDisk> copyDisks(List<ModelDisk> sources) {
    return sources.stream().map(ModelDisk::createCopy).toList();
  }
}
