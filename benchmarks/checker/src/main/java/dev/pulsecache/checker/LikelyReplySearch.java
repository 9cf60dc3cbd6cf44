package dev.pulsecache.checker;

import dev.pulsecache.checker.history.Event;
import dev.pulsecache.workload.expression.Value;
import java.util.List;

/**
 * Tries only the most likely values of each version that an in-doubt put wrote. It can prove a
 * reply valid, but its failure proves nothing.
 */
final class LikelyReplySearch extends ReplySearch {
  private final int maxValueCount;
  private boolean hasOmittedValues;

  LikelyReplySearch(
      Model model,
      Event.Reply reply,
      Window window,
      Ordering ordering,
      long maxForkCount,
      int maxValueCount) {
    super(model, reply, window, ordering, maxForkCount);
    this.maxValueCount = maxValueCount;
  }

  /** Returns whether a higher {@code maxValueCount} would try other executions. */
  boolean hasOmittedValues() {
    return hasOmittedValues;
  }

  @Override
  List<Value> listCandidates(Version version) {
    List<Value> values = version.likelyValues.isEmpty() ? version.candidates : version.likelyValues;
    hasOmittedValues |= values.size() > maxValueCount;
    return values.subList(0, Math.min(values.size(), maxValueCount));
  }
}
