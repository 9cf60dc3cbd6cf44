package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a read handler consumed (R1). Create it with {@link CacheManager#newReadSet}. Not
 * thread-safe: the handler's context guards it, then passes it to {@link CacheManager#save}.
 */
public final class ReadSet {
  final List<CachedResponse> entries = new ArrayList<>();

  /** The number of times that the cache had been cleared when the handler started. */
  final int clearCount;

  @Nullable Expiry expiry;
  int height = 1;

  /** This run, and those that the consumed responses stand for. */
  long runCount = 1;

  private @Nullable UnsavedReason unsavedReason;
  private Map<CallKey, Outcome> answers = Map.of();

  ReadSet(int clearCount) {
    this.clearCount = clearCount;
  }

  /** Records an outcome of {@link CacheManager#findEntry} or {@link HolderLink#install}. */
  public void add(Outcome outcome) {
    if (outcome instanceof CachedResponse entry) {
      entries.add(entry);
      Collections.addAll(entries, entry.guards);
      runCount += entry.getRunCount();
      height = Math.max(height, entry.height + 1);
      if (entry.expiry != null) {
        expireAt(entry.expiry);
      }
    } else {
      markUnsaved(((Outcome.Unsaved) outcome).reason());
      if (!outcome.status().isCacheable()) {
        markUnsaved(UnsavedReason.ERROR);
      }
    }
  }

  /**
   * Prevents the save. Of the reasons with the highest rank, the first counts, or the last
   * unshareable one.
   */
  public void markUnsaved(UnsavedReason reason) {
    if (unsavedReason == null
        || !reason.isShareable()
        || getRank(reason) > getRank(unsavedReason)) {
      unsavedReason = reason;
    }
  }

  /** A reason that restricts sharing or auditing must not be hidden by one that does not. */
  private static int getRank(UnsavedReason reason) {
    return switch (reason) {
      case DISABLED -> 1;
      case ERROR -> 2;
      default -> reason.isShareable() ? 0 : 3;
    };
  }

  /** Returns the answer to each read of a run that an audit compares, or else an empty map. */
  public Map<CallKey, Outcome> getAnswers() {
    return answers;
  }

  public void setAnswers(Map<CallKey, Outcome> answers) {
    this.answers = answers;
  }

  public void expireAt(Expiry instant) {
    expiry = Expiry.min(expiry, instant);
  }

  public @Nullable Expiry getExpiry() {
    return expiry;
  }

  public @Nullable UnsavedReason getUnsavedReason() {
    return unsavedReason;
  }
}
