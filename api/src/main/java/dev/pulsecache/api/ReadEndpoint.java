package dev.pulsecache.api;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An operation without side effects, whose responses are cached. */
public final class ReadEndpoint<Q, R> extends Endpoint<Q, R> {
  private ReadEndpoint(
      String name,
      Codec<Q> request,
      Codec<R> response,
      @Nullable Function<? super Q, ?> key,
      boolean requiresIdentity,
      Criticality criticality) {
    super(name, request, response, key, requiresIdentity, criticality);
  }

  /** Returns an endpoint named {@code service.method} that uses {@link Codec#json}. */
  public static <Q, R> ReadEndpoint<Q, R> of(String name, Class<Q> request, Class<R> response) {
    return of(name, Codec.json(request), Codec.json(response));
  }

  public static <Q, R> ReadEndpoint<Q, R> of(String name, Codec<Q> request, Codec<R> response) {
    return new ReadEndpoint<>(name, request, response, null, false, Criticality.NORMAL);
  }

  /**
   * Returns a copy that prefers the same instance for requests with equal keys. A key is a number,
   * the {@link Key} of the row that the handler uses, or any object whose {@code toString} is the
   * same in every process. The default is the whole request. Routing affects only the hit rate.
   */
  public ReadEndpoint<Q, R> withRoutingKey(Function<? super Q, ?> key) {
    return new ReadEndpoint<>(
        getName(),
        getRequestCodec(),
        getResponseCodec(),
        key,
        requiresIdentity(),
        getCriticality());
  }

  /**
   * Returns a copy whose calls carry the caller's {@link Identity} as part of the cache key. Only
   * such an endpoint's handler can read the identity, or call another such endpoint.
   */
  public ReadEndpoint<Q, R> withIdentity() {
    return new ReadEndpoint<>(
        getName(),
        getRequestCodec(),
        getResponseCodec(),
        getRoutingKeyFunction(),
        true,
        getCriticality());
  }

  /** Returns a copy with another criticality than the default, {@link Criticality#NORMAL}. */
  public ReadEndpoint<Q, R> withCriticality(Criticality criticality) {
    return new ReadEndpoint<>(
        getName(),
        getRequestCodec(),
        getResponseCodec(),
        getRoutingKeyFunction(),
        requiresIdentity(),
        criticality);
  }
}
