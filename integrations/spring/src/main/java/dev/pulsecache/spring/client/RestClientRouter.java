package dev.pulsecache.spring.client;

import java.util.function.Supplier;
import org.springframework.boot.restclient.RestClientCustomizer;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.util.function.SingletonSupplier;
import org.springframework.web.client.RestClient;

/**
 * Sends a request whose host is a service of the cluster over a link, and any other as usual.
 *
 * <p>Routing is a request factory, so that it follows the application's interceptors, which may add
 * headers.
 */
public record RestClientRouter(
    ClusterCalls calls, Supplier<ClientHttpRequestFactory> externalFactories)
    implements RestClientCustomizer {
  @Override
  public void customize(RestClient.Builder builder) {
    Supplier<ClientHttpRequestFactory> externalFactory = SingletonSupplier.of(externalFactories);
    builder.requestFactory(
        (uri, method) ->
            calls.isClusterService(uri)
                ? new LinkRequest(calls, uri, method)
                : externalFactory.get().createRequest(uri, method));
  }
}
