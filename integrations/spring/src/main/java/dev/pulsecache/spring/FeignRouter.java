package dev.pulsecache.spring;

import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.spring.client.ClusterCalls;
import dev.pulsecache.spring.web.SpringHeaders;
import feign.Capability;
import feign.Client;
import feign.Request;
import feign.Response;
import java.io.IOException;
import java.net.URI;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.springframework.http.HttpHeaders;

/**
 * Sends a Feign request whose host is a service of the cluster over a link. It is public only
 * because Feign calls it by reflection.
 */
public final class FeignRouter implements Capability {
  private final ClusterCalls calls;

  FeignRouter(ClusterCalls calls) {
    this.calls = calls;
  }

  @Override
  public Client enrich(Client client) {
    return (request, options) -> {
      URI uri = URI.create(request.url());
      return calls.isClusterService(uri)
          ? sendRequest(uri, request, options.isFollowRedirects())
          : client.execute(request, options);
    };
  }

  private Response sendRequest(URI uri, Request request, boolean followsRedirects)
      throws IOException {
    var headers = new HttpHeaders();
    request.headers().forEach((name, values) -> headers.addAll(name, List.copyOf(values)));
    byte[] body = request.body() == null ? new byte[0] : request.body();
    HttpMessage response =
        calls.sendRequest(request.httpMethod().name(), uri, headers, body, followsRedirects);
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
