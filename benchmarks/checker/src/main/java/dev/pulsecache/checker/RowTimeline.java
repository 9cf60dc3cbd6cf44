package dev.pulsecache.checker;

import dev.pulsecache.checker.history.Witness;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one row, with bounds on the time at which each was committed. Version 0 is the
 * initial value, and each version is current until the next one is committed.
 *
 * <p>A check runs in phases. The synchronized methods may be called concurrently within a phase,
 * and change only what that phase does not read.
 */
final class RowTimeline {
  /** Bounds the memory that a corrupt version number can claim. */
  private static final int MAX_VERSION_GAP = 1 << 22;

  private final List<Version> versions = new ArrayList<>(2);
  private int id;
  private long finalVersion;
  private @Nullable String contradiction;

  RowTimeline(Value initialValue) {
    addValue(0, initialValue);
    getVersion(0).latestCommitNs = Long.MIN_VALUE;
  }

  synchronized void addPut(Witness.Put put, Window window) {
    if (tryAddVersions(put, window.startNs(), window.endNs()) && put.changesValue()) {
      Version version = getVersion((int) put.getNewVersion());
      if (version.writer != null) {
        reportContradiction("two acknowledged puts wrote version " + put.getNewVersion());
      }
      version.writer = window;
    }
  }

  /** Narrows values and commit times. An acknowledged or in-doubt write must still explain them. */
  synchronized void addLoggedPut(Witness.Put put, long startNs, long endNs) {
    var _ = tryAddVersions(put, startNs, endNs);
  }

  private boolean tryAddVersions(Witness.Put put, long startNs, long endNs) {
    if (!addValue(put.oldVersion(), put.oldValue())
        || !addValue(put.getNewVersion(), put.newValue())) {
      return false;
    }
    Version version = getVersion((int) put.getNewVersion());
    version.latestCommitNs = Math.min(version.latestCommitNs, endNs);
    if (put.changesValue()) {
      version.earliestCommitNs = Math.max(version.earliestCommitNs, startNs);
    }
    return true;
  }

  synchronized void setFinalVersion(long number, Value value) {
    finalVersion = number;
    addValue(number, value);
  }

  synchronized void addObservation(int number, long endNs) {
    Version version = getVersion(number);
    version.observedNs = Math.min(version.observedNs, endNs);
  }

  private boolean addValue(long number, Value value) {
    if (number < 0 || number > versions.size() + (long) MAX_VERSION_GAP) {
      reportContradiction("version " + number + " is out of range");
      return false;
    }
    while (versions.size() <= number) {
      versions.add(new Version());
    }
    Version version = getVersion((int) number);
    if (version.candidates.isEmpty()) {
      version.candidates = List.of(value);
    } else if (!version.candidates.contains(value)) {
      reportContradiction(
          "version %d has two values, %s and %s"
              .formatted(number, version.candidates.getFirst(), value));
    }
    return true;
  }

  /** Ends the phase in which puts and the final version are added. */
  void finishLoading(int id) {
    this.id = id;
    if (finalVersion < getLastNumber()) {
      reportContradiction(
          "version %d was acknowledged, but the final version is %d"
              .formatted(getLastNumber(), finalVersion));
    }
    propagateBounds();
  }

  /** Makes both commit bounds nondecreasing, and checks that the versions respect real time. */
  void propagateBounds() {
    applyObservations();
    for (int number = 1; number < versions.size(); number++) {
      Version version = getVersion(number);
      version.earliestCommitNs =
          Math.max(version.earliestCommitNs, getVersion(number - 1).earliestCommitNs);
      if (version.earliestCommitNs > version.latestCommitNs) {
        reportContradiction(
            "version %d was committed by %d ns, but follows a put that was sent at %d ns"
                .formatted(number, version.latestCommitNs, version.earliestCommitNs));
      }
    }
  }

  /** Lowers each latest commit time to those of later versions and to the observations. */
  void applyObservations() {
    long boundNs = Long.MAX_VALUE;
    for (Version version : versions.reversed()) {
      boundNs = Math.min(boundNs, Math.min(version.latestCommitNs, version.observedNs));
      version.latestCommitNs = boundNs;
    }
  }

  /** Records a violation of durability. Replies that access this row are then undecided. */
  void reportContradiction(String description) {
    if (contradiction == null) {
      contradiction = description;
    }
  }

  @Nullable String getContradiction() {
    return contradiction;
  }

  /** Returns whether some version was not written by an acknowledged put. */
  boolean hasGaps() {
    return versions.stream().skip(1).anyMatch(version -> version.writer == null);
  }

  int getId() {
    return id;
  }

  int getLastNumber() {
    return versions.size() - 1;
  }

  Version getVersion(int number) {
    return versions.get(number);
  }

  /** Returns the first version that can be current at or after {@code timeNs}. */
  int findFirstVersion(long timeNs) {
    return findLastMatch(version -> version.latestCommitNs < timeNs);
  }

  /** Returns the last version that can be current at or before {@code timeNs}. */
  int findLastVersion(long timeNs) {
    return findLastMatch(version -> version.earliestCommitNs <= timeNs);
  }

  /**
   * Raises {@code first} to the last version acknowledged to the same generator before {@code
   * window}.
   */
  int skipOverwrittenVersions(int first, Window window) {
    if (window.startNs() == window.latestStartNs()) {
      return first;
    }
    for (int number = findLastVersion(window.latestStartNs()); number > first; number--) {
      Window writer = getVersion(number).writer;
      if (writer != null
          && writer.generatorIndex() == window.generatorIndex()
          && writer.endNs() < window.latestStartNs()) {
        return number;
      }
    }
    return first;
  }

  /** Binary search for a condition that holds for a prefix of the versions; 0 if for none. */
  private int findLastMatch(Predicate<Version> condition) {
    int low = 0;
    for (int high = getLastNumber(); low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (condition.test(getVersion(middle))) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
