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

  /**
   * Sets how gateways identify the callers of endpoints that are declared {@code withIdentity()}.
   * The handler maps the value of the HTTP header {@code headerName} to an identity, or throws
   * {@link UnauthenticatedException}. It is cached like any read handler, so it must check a
   * token's expiry with {@link ReadContext#getClock} and its revocation through the context.
   */
  void setAuthenticator(String headerName, Handler<ReadContext, String, Identity> handler);

  /**
   * Lets cached code use {@code members}, such as {@code com.acme.Money.*}, although they are not
   * on the allowlist. It adds to {@code application.trusted_calls} of the cluster file. Nothing
   * verifies that they cannot change a result.
   */
  void addTrustedCalls(String... members);

  /**
   * Declares that {@code members}, in the forms of {@link #addTrustedCalls}, change no outside
   * system and no shared state. A write handler that fails after it has used them then reports that
   * it had no effect, and not an unknown outcome. Nothing verifies the declaration.
   */
  default void addEffectFreeCalls(String... members) {}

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
