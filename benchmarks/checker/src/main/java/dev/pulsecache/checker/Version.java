package dev.pulsecache.checker;

import dev.pulsecache.workload.expression.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a history shows about one version of a row. Its {@link RowTimeline} guards changes. */
final class Version {
  /** The possible values: one if a witness shows it, none if they are unknown. */
  List<Value> candidates = List.of();

  /**
   * Some of the possible values, the most likely first. Set only where they are many or unknown.
   */
  List<Value> likelyValues = List.of();

  long earliestCommitNs = Long.MIN_VALUE;
  long latestCommitNs = Long.MAX_VALUE;

  /** The earliest end of a request that must have read this version or a later one. */
  long observedNs = Long.MAX_VALUE;

  /** The acknowledged request that wrote this version. */
  @Nullable Window writer;

  /** What the writer had accessed before its put. */
  Frontier prerequisites = Frontier.EMPTY;
}
