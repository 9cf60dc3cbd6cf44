package dev.pulsecache.bench.service;

import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.expression.ListValue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An endpoint of the API, with the formats of its request and response. */
public final class WorkloadEndpoint<Q, R> {
  final EndpointSpec spec;
  final Endpoint<Q, R> endpoint;
  final MessageFormat<ListValue, Q> requestFormat;
  final MessageFormat<CallResult, R> responseFormat;

  WorkloadEndpoint(
      EndpointSpec spec,
      MessageFormat<ListValue, Q> requestFormat,
      MessageFormat<CallResult, R> responseFormat,
      Function<ListValue, Object> routingKey) {
    this.spec = spec;
    this.requestFormat = requestFormat;
    this.responseFormat = responseFormat;
    Function<Q, Object> requestKey = request -> routingKey.apply(requestFormat.readValue(request));
    endpoint =
        spec.isWrite()
            ? WriteEndpoint.of(spec.getName(), requestFormat.codec(), responseFormat.codec())
                .withRoutingKey(requestKey)
                .withCriticality(spec.criticality())
            : ReadEndpoint.of(spec.getName(), requestFormat.codec(), responseFormat.codec())
                .withRoutingKey(requestKey)
                .withCriticality(spec.criticality());
  }

  public String getName() {
    return endpoint.getName();
  }

  public @Nullable Object getRoutingKey(ListValue arguments) {
    return endpoint.getRoutingKey(requestFormat.createMessage(arguments));
  }

  public byte[] encodeRequest(ListValue arguments) {
    return endpoint.getRequestCodec().encode(requestFormat.createMessage(arguments));
  }

  /** Converts a response of an endpoint for which {@link #hasSameResponses} holds. */
  @SuppressWarnings("unchecked")
  R castResponse(Object response) {
    return (R) response;
  }

  /** Returns whether equal results give equal responses here and in {@code other}. */
  boolean hasSameResponses(WorkloadEndpoint<?, ?> other) {
    return responseFormat.type() == other.responseFormat.type()
        && spec.responseBytes() == other.spec.responseBytes();
  }
}
