package dev.pulsecache.spring.client;

import java.io.IOException;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.http.client.ClientHttpRequestFactoryBuilder;
import org.springframework.http.HttpMethod;
import org.springframework.http.client.BufferingClientHttpRequestFactory;
import org.springframework.http.client.ClientHttpRequest;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.web.client.RestClient;

/**
 * Sends a request whose host is a service of the cluster over a link, and any other through the
 * builder's own factory.
 *
 * <p>Routing is a request factory, so that it follows the application's interceptors, which may add
 * headers.
 *
 * @param linkFactory null if {@code plainFactory} may change requests, which a link would skip
 */
public record RestClientRouter(
    ClusterCalls calls,
    ClientHttpRequestFactory plainFactory,
    @Nullable ClientHttpRequestFactory linkFactory)
    implements ClientHttpRequestFactory {
  /** Adds the routing to a {@code builder} whose factory Spring Boot has built. */
  public static void routeBootFactory(RestClient.Builder builder, ClusterCalls calls) {
    ClientHttpRequestFactory factory = getFactory(builder);
    builder.requestFactory(new RestClientRouter(calls, factory, createLinkFactory(calls, factory)));
  }

  /**
   * Adds the routing, unless it is there, to a {@code builder} with the application's own factory.
   */
  public static void routeFinalFactory(RestClient.Builder builder, ClusterCalls calls) {
    ClientHttpRequestFactory factory = getFactory(builder);
    if (!(factory instanceof RestClientRouter)) {
      builder.requestFactory(new RestClientRouter(calls, factory, findLinkFactory(calls, factory)));
    }
  }

  private static ClientHttpRequestFactory getFactory(RestClient.Builder builder) {
    return Transports.readField(builder, "requestFactory")
            instanceof ClientHttpRequestFactory factory
        ? factory
        : ClientHttpRequestFactoryBuilder.detect().build();
  }

  /** Returns the equivalent of the application's {@code factory} on a link, or null. */
  private static @Nullable ClientHttpRequestFactory findLinkFactory(
      ClusterCalls calls, ClientHttpRequestFactory factory) {
    Class<?> type = factory.getClass(); // A subclass can add headers.
    if (type == BufferingClientHttpRequestFactory.class) {
      ClientHttpRequestFactory inner =
          findLinkFactory(calls, ((BufferingClientHttpRequestFactory) factory).getDelegate());
      return inner == null ? null : new BufferingClientHttpRequestFactory(inner);
    }
    return type == SimpleClientHttpRequestFactory.class
            || calls.isDeclaredTransport(factory)
            || (type == JdkClientHttpRequestFactory.class
                && Transports.hasStatelessJdkClient(factory))
        ? createLinkFactory(calls, factory)
        : null;
  }

  private static ClientHttpRequestFactory createLinkFactory(
      ClusterCalls calls, ClientHttpRequestFactory factory) {
    CallSettings settings =
        calls
            .getDefaultSettings()
            .withOptionsOf(factory)
            .withCookies(calls.isDeclaredTransport(factory) ? null : CookieJar.createFor(factory))
            .withDecompression(!(factory instanceof SimpleClientHttpRequestFactory));
    return (uri, method) -> new LinkRequest(calls, settings, uri, method);
  }

  @Override
  public ClientHttpRequest createRequest(URI uri, HttpMethod method) throws IOException {
    if (calls.isClusterService(uri)) {
      if (linkFactory != null) {
        return linkFactory.createRequest(uri, method);
      }
      calls.reportPlainCall(uri, plainFactory);
    }
    return plainFactory.createRequest(uri, method);
  }
}
