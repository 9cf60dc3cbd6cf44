package dev.pulsecache.api;

import dev.pulsecache.api.internal.JsonCodec;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name and types of an operation. Immutable: declare each one as a constant that the service
 * and its callers share.
 *
 * @param <Q> the request, whose encoding is the cache key, with the caller's identity if that is
 *     required
 * @param <R> the response
 */
public abstract sealed class Endpoint<Q, R> permits ReadEndpoint, WriteEndpoint {
  private static final Pattern NAME = Pattern.compile("[\\w-]{1,100}\\.[\\w-]{1,100}");

  private final String name;
  private final String service;
  private final Codec<Q> requestCodec;
  private final Codec<R> responseCodec;
  private final @Nullable Function<? super Q, ?> routingKey;
  private final boolean requiresIdentity;
  private final Criticality criticality;

  Endpoint(
      String name,
      Codec<Q> requestCodec,
      Codec<R> responseCodec,
      @Nullable Function<? super Q, ?> routingKey,
      boolean requiresIdentity,
      Criticality criticality) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "endpoint name must be service.method, each of 1 to 100 letters, digits, '_' or '-': "
              + name);
    }
    JsonCodec.checkStateIsEncoded(requestCodec);
    this.name = name.intern();
    this.service = name.substring(0, name.indexOf('.'));
    this.requestCodec = requestCodec;
    this.responseCodec = responseCodec;
    this.routingKey = routingKey;
    this.requiresIdentity = requiresIdentity;
    this.criticality = Objects.requireNonNull(criticality, "criticality");
  }

  @Nullable Function<? super Q, ?> getRoutingKeyFunction() {
    return routingKey;
  }

  /** Returns whether each call carries the caller's {@link Identity}. */
  public boolean requiresIdentity() {
    return requiresIdentity;
  }

  public Criticality getCriticality() {
    return criticality;
  }

  /** Returns the name in the form {@code service.method}. */
  public String getName() {
    return name;
  }

  public String getService() {
    return service;
  }

  public Codec<Q> getRequestCodec() {
    return requestCodec;
  }

  public Codec<R> getResponseCodec() {
    return responseCodec;
  }

  /** Returns the routing key of {@code request}, or null if the whole request is the key. */
  public @Nullable Object getRoutingKey(Q request) {
    return routingKey == null ? null : routingKey.apply(request);
  }

  @Override
  public String toString() {
    return name;
  }
}
