package dev.pulsecache.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import org.jspecify.annotations.Nullable;

/**
 * Writes to the store. A write applies at most once, and returns when it is durable and no cache
 * can serve a result that it made stale.
 */
public interface StoreWriter extends StoreReader {
  default <V> void put(Key<V> key, V value) {
    putAsync(key, value).join();
  }

  default <V> CallFuture<?> putAsync(Key<V> key, V value) {
    return commitAsync(new Batch().put(key, value));
  }

  default void delete(Key<?> key) {
    deleteAsync(key).join();
  }

  default CallFuture<?> deleteAsync(Key<?> key) {
    return commitAsync(new Batch().delete(key));
  }

  /** Writes {@code value} if {@code key} holds {@code expected} (null: absent), and says if so. */
  default <V> boolean compareAndSet(Key<V> key, @Nullable V expected, V value) {
    return commit(new Batch().expect(key, expected).put(key, value));
  }

  /**
   * Runs {@code function} on the value of {@code key} atomically at the store, and returns its
   * result. Unlike a compare-and-set loop, it never conflicts with concurrent writers.
   *
   * @throws RejectedException if the function threw it; the value is unchanged
   */
  @CanIgnoreReturnValue
  default <V, A, R> R update(Key<V> key, UpdateFunction<V, A, R> function, A argument) {
    return updateAsync(key, function, argument).join();
  }

  <V, A, R> CallFuture<R> updateAsync(Key<V> key, UpdateFunction<V, A, R> function, A argument);

  /**
   * Applies all of {@code batch} or none of it. Returns false if an expectation did not hold.
   *
   * @throws RejectedException if an update function threw it; nothing was applied
   */
  @CanIgnoreReturnValue
  default boolean commit(Batch batch) {
    return commitAsync(batch).join();
  }

  CallFuture<Boolean> commitAsync(Batch batch);
}
