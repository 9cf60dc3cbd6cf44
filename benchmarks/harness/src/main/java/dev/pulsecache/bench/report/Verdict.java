package dev.pulsecache.bench.report;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a run has shown about correctness. */
public enum Verdict {
  /** Every reply was proven valid, and nothing else failed. */
  PASSED,
  /** An invariant was violated, or the run itself failed. */
  FAILED,
  /** Nothing failed, but some replies were not decided, or there were none. */
  INCONCLUSIVE;

  static Verdict of(boolean hasFailure, long replyCount, long checkedCount) {
    if (hasFailure) {
      return FAILED;
    }
    return replyCount > 0 && checkedCount == replyCount ? PASSED : INCONCLUSIVE;
  }

  @JsonValue
  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
