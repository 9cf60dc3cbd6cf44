package dev.pulsecache.api;

import java.util.function.Function;

/** Collects the parts of an {@link Application}. A duplicate name is an error. */
public interface Registry {
  /**
   * Adds a cacheable endpoint. The handler must be a deterministic function of its request and of
   * what it reads through its context, or call {@link ReadContext#markUncacheable}.
   */
  <Q, R> void addRead(ReadEndpoint<Q, R> endpoint, Handler<ReadContext, Q, R> handler);

  /** Adds an endpoint that may write. It is never cached and runs at most once per call. */
  <Q, R> void addWrite(WriteEndpoint<Q, R> endpoint, Handler<WriteContext, Q, R> handler);

  /** Makes {@code function} available at the store. */
  void addUpdateFunction(UpdateFunction<?, ?, ?> function);

  /**
   * Gives a value to every key of {@code table} that holds none. The function runs at the store and
   * must be deterministic. Scans list only written rows.
   */
  <V> void addInitialValues(Table<V> table, Function<Key<V>, V> function);

  /** Binds the {@code settings} section of the cluster file to a record. */
  <S> S getSettings(Class<S> type);
}
