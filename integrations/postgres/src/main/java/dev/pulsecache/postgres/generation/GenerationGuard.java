package dev.pulsecache.postgres.generation;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.postgres.store.StoreAccess;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells the store to which a database is attached from a copy of it, which has the same cluster id.
 * Thread-safe.
 *
 * <p>A store covers every {@link Generation} that it has had, since the database may lose commits.
 * It advances the database only from one of those, by compare-and-set. So of two copies, the first
 * to advance stays attached, and the other never covers the database's generation again.
 */
public final class GenerationGuard {
  public static final String COPY_MESSAGE =
      "another copy of this store has used the database, or this store has lost writes; stop any"
          + " other copy, and run \"pulse postgres detach\" and \"pulse postgres attach\"";

  private final StoreAccess store;
  private final SecureRandom random = new SecureRandom();

  /** The last generation of each database that the store was found to cover. */
  private final Map<Long, Generation> coveredBySourceId = new ConcurrentHashMap<>();

  public GenerationGuard(StoreAccess store) {
    this.store = store;
  }

  /** Reads the store once for each generation. */
  public boolean isCovered(long sourceId, Generation recorded, long deadlineNs) {
    if (recorded.equals(coveredBySourceId.get(sourceId))) {
      return true;
    }
    StoreWriter writer = store.createStore(deadlineNs);
    if (!recorded.equals(Generation.INITIAL)
        && !isCoveredByRow(writer, Generation.TABLE.getKey(sourceId), recorded)
        && !isCoveredByRow(writer, recorded.getHistoryKey(sourceId), recorded)) {
      coveredBySourceId.remove(sourceId);
      return false;
    }
    coveredBySourceId.put(sourceId, recorded);
    store.recordWriteSuccess(); // Some instance has written this generation.
    return true;
  }

  private boolean isCoveredByRow(StoreWriter writer, Key<Generation> key, Generation recorded) {
    return store
        .runCall(() -> writer.getAsync(key))
        .filter(row -> row.covers(recorded))
        .isPresent();
  }

  /** Throws {@link ServiceException} unless the store covers {@code recorded}. */
  public void checkCovered(long sourceId, Generation recorded, long deadlineNs) {
    if (!isCovered(sourceId, recorded, deadlineNs)) {
      throw new ServiceException(ServiceException.Kind.UNAVAILABLE, COPY_MESSAGE);
    }
  }

  /** Advances the store if it is at {@code recorded}, and returns its generation. */
  public Generation advanceStore(
      long sourceId, Generation recorded, boolean replacesToken, long deadlineNs) {
    StoreWriter writer = store.createStore(deadlineNs);
    while (true) {
      Generation stored = fetchStored(sourceId, writer);
      if (!(stored == null ? Generation.INITIAL : stored).equals(recorded)) {
        coveredBySourceId.remove(sourceId); // A reload may have replaced the store.
        return stored == null ? Generation.INITIAL : stored;
      }
      var next =
          new Generation(recorded.number() + 1, replacesToken ? generateToken() : recorded.token());
      if (replaceStored(sourceId, writer, stored, next)) {
        return next;
      }
    }
  }

  /** Gives the store a generation above {@code recorded} that no other copy covers. */
  public Generation overtakeCopies(long sourceId, Generation recorded, long deadlineNs) {
    StoreWriter writer = store.createStore(deadlineNs);
    while (true) {
      Generation stored = fetchStored(sourceId, writer);
      long number = Math.max(recorded.number(), stored == null ? 0 : stored.number()) + 2;
      var next = new Generation(number, generateToken());
      if (replaceStored(sourceId, writer, stored, next)) {
        coveredBySourceId.remove(sourceId); // A reload may have replaced the store.
        return next;
      }
    }
  }

  @Nullable Generation fetchStored(long sourceId, StoreWriter writer) {
    return store.runCall(() -> writer.getAsync(Generation.TABLE.getKey(sourceId))).orElse(null);
  }

  private boolean replaceStored(
      long sourceId, StoreWriter writer, @Nullable Generation expected, Generation next) {
    Key<Generation> key = Generation.TABLE.getKey(sourceId);
    Batch batch = new Batch().expect(key, expected).put(key, next);
    if (expected != null && expected.token() != next.token()) {
      batch.put(expected.getHistoryKey(sourceId), expected);
    }
    try {
      return store.runCall(() -> writer.commitAsync(batch));
    } catch (ServiceException e) {
      if (e.getKind() == ServiceException.Kind.OUTCOME_UNKNOWN) {
        store.recordWriteTimeout();
      }
      throw e;
    }
  }

  private int generateToken() {
    return random.nextInt(2, Integer.MAX_VALUE);
  }
}
