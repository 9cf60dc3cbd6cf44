package dev.pulsecache.api;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An operation that may change the store. */
public final class WriteEndpoint<Q, R> extends Endpoint<Q, R> {
  private WriteEndpoint(
      String name,
      Codec<Q> request,
      Codec<R> response,
      @Nullable Function<? super Q, ?> key,
      boolean requiresIdentity,
      Criticality criticality) {
    super(name, request, response, key, requiresIdentity, criticality);
  }

  /** Returns an endpoint named {@code service.method} that uses {@link Codec#json}. */
  public static <Q, R> WriteEndpoint<Q, R> of(String name, Class<Q> request, Class<R> response) {
    return of(name, Codec.json(request), Codec.json(response));
  }

  public static <Q, R> WriteEndpoint<Q, R> of(String name, Codec<Q> request, Codec<R> response) {
    return new WriteEndpoint<>(name, request, response, null, false, Criticality.HIGH);
  }

  /**
   * Returns a copy that prefers the same instance for requests with equal keys. A key is a number,
   * the {@link Key} of the row that the handler uses, or any object whose {@code toString} is the
   * same in every process. The default is the whole request. Routing affects only the hit rate.
   */
  public WriteEndpoint<Q, R> withRoutingKey(Function<? super Q, ?> key) {
    return new WriteEndpoint<>(
        getName(),
        getRequestCodec(),
        getResponseCodec(),
        key,
        requiresIdentity(),
        getCriticality());
  }

  /**
   * Returns a copy whose calls carry the caller's {@link Identity}; see {@link
   * ReadEndpoint#withIdentity}.
   */
  public WriteEndpoint<Q, R> withIdentity() {
    return new WriteEndpoint<>(
        getName(),
        getRequestCodec(),
        getResponseCodec(),
        getRoutingKeyFunction(),
        true,
        getCriticality());
  }

  /** Returns a copy with another criticality than the default, {@link Criticality#HIGH}. */
  public WriteEndpoint<Q, R> withCriticality(Criticality criticality) {
    return new WriteEndpoint<>(
        getName(),
        getRequestCodec(),
        getResponseCodec(),
        getRoutingKeyFunction(),
        requiresIdentity(),
        criticality);
  }
}
