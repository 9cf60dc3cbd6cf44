package dev.pulsecache.spring;

import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.spring.client.CallSettings;
import dev.pulsecache.spring.client.ClusterCalls;
import dev.pulsecache.spring.client.ContentCodings;
import dev.pulsecache.spring.web.SpringHeaders;
import feign.Capability;
import feign.Client;
import feign.Request;
import feign.Response;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.core.PriorityOrdered;
import org.springframework.http.HttpHeaders;

/**
 * Sends a Feign request whose host is a service of the cluster over a link. It is public only
 * because Feign calls it by reflection.
 */
public final class FeignRouter implements Capability, PriorityOrdered {
  /**
   * Feign's adapters of HTTP libraries, and the load balancer, whose task the cluster takes over.
   */
  private static final Pattern TRANSPORT_CLASS_NAME =
      Pattern.compile(
          "feign\\.(DefaultClient|Client\\$\\w+|(hc5|httpclient|okhttp|http2client)\\.\\w+)"
              + "|org\\.springframework\\.cloud\\.openfeign\\.loadbalancer\\.\\w+");

  private final ClusterCalls calls;

  FeignRouter(ClusterCalls calls) {
    this.calls = calls;
  }

  /** The first capability is the innermost, so the others, such as tracing, see every call. */
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  @Override
  public Client enrich(Client client) {
    boolean isTransport = TRANSPORT_CLASS_NAME.matcher(client.getClass().getName()).matches();
    boolean compressesBody =
        !client.getClass().getName().matches("feign\\.(okhttp|http.?client).*");
    return (request, options) -> {
      URI uri = findClusterUri(request.url());
      if (uri != null) {
        if (isTransport) {
          return sendRequest(uri, request, options, compressesBody);
        }
        calls.reportPlainCall(uri, client);
      }
      return client.execute(request, options);
    };
  }

  private @Nullable URI findClusterUri(String url) {
    try {
      var uri = new URI(url);
      return calls.isClusterService(uri) ? uri : null;
    } catch (URISyntaxException _) {
      return null; // Feign's own client may accept it.
    }
  }

  private Response sendRequest(
      URI uri, Request request, Request.Options options, boolean compressesBody)
      throws IOException {
    var headers = new HttpHeaders();
    request.headers().forEach((name, values) -> headers.addAll(name, List.copyOf(values)));
    byte[] body =
        ContentCodings.compressBody(
            request.body() == null ? new byte[0] : request.body(),
            compressesBody ? headers.getOrEmpty(HttpHeaders.CONTENT_ENCODING) : List.of());
    var settings =
        new CallSettings(
            options.isFollowRedirects(),
            Duration.ofMillis(options.readTimeoutMillis()),
            /* decompressesBody= */ true);
    HttpMessage response =
        calls.sendRequest(request.httpMethod().name(), uri, headers, body, settings);
    Map<String, Collection<String>> responseHeaders = new LinkedHashMap<>();
    SpringHeaders.copyFrom(response).forEach(responseHeaders::put);
    return Response.builder()
        .request(request)
        .status(response.getStatusCode())
        .headers(responseHeaders)
        .body(response.getBody())
        .build();
  }
}
