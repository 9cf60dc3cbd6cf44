package dev.pulsecache.checker;

import dev.pulsecache.checker.history.Event;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Tries one execution: it guesses an instant in the window and the commit times, and reads every
 * row at that instant. It can prove a reply valid when an exhaustive search is too large, but its
 * failure proves nothing.
 */
final class SnapshotSearch extends ReplySearch {
  private static final int MAX_FORK_COUNT = 100;

  /** The number of values of each of the two fractions that the first attempts combine. */
  private static final int GRID_SIZE = 4;

  private final int attemptIndex;

  SnapshotSearch(
      Model model, Event.Reply reply, Window window, Ordering ordering, int attemptIndex) {
    super(model, reply, window, ordering, MAX_FORK_COUNT);
    this.attemptIndex = attemptIndex;
  }

  @Override
  List<StepOutcome> readAmbiguousRow(
      RowTimeline timeline, int first, int last, Progress progress, Pattern pattern) {
    boolean isOnGrid = attemptIndex < GRID_SIZE * GRID_SIZE;
    double readFraction =
        isOnGrid ? attemptIndex % GRID_SIZE / (GRID_SIZE - 1.0) : drawFraction(-1);
    double commitFraction =
        isOnGrid
            ? 1 - Math.floorDiv(attemptIndex, GRID_SIZE) / (GRID_SIZE - 1.0)
            : drawFraction(timeline.getId());
    double readNs = interpolate(window.startNs(), window.endNs(), readFraction);
    int number = Math.max(first, findMinVersion(timeline, progress));
    for (; number < last; number++) {
      Version next = timeline.getVersion(number + 1);
      // A request reads its own version only after its put, which raises the minimum version.
      if (window.equals(next.writer)
          || interpolate(next.earliestCommitNs, next.latestCommitNs, commitFraction) > readNs) {
        break;
      }
    }
    return listValues(timeline, number, Math.min(number, last), progress, pattern);
  }

  private double drawFraction(int rowId) {
    return new SplittableRandom(((long) attemptIndex << 32) + rowId).nextDouble();
  }

  private static double interpolate(long startNs, long endNs, double fraction) {
    return startNs + fraction * ((double) endNs - startNs);
  }
}
