package dev.pulsecache.spring;

import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.spring.client.CallSettings;
import dev.pulsecache.spring.client.ClusterCalls;
import dev.pulsecache.spring.client.ContentCodings;
import dev.pulsecache.spring.client.FrameworkBeans;
import dev.pulsecache.spring.client.Transports;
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
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.context.ApplicationContext;
import org.springframework.core.PriorityOrdered;
import org.springframework.http.HttpHeaders;

/**
 * Sends a Feign request whose host is a service of the cluster over a link. It is public only
 * because Feign calls it by reflection.
 */
public final class FeignRouter implements Capability, PriorityOrdered {
  private static final String DEFAULT_CLIENT_PATTERN = "feign\\.(DefaultClient|Client\\$\\w+)";

  /** The beans by which an application can make Spring Cloud's client add headers. */
  private static final String[] CUSTOMIZING_TYPE_NAMES = {
    "feign.Client",
    "okhttp3.OkHttpClient",
    "okhttp3.OkHttpClient$Builder",
    "org.apache.hc.client5.http.impl.classic.CloseableHttpClient",
    "org.springframework.cloud.openfeign.clientconfig.HttpClient5FeignConfiguration$HttpClientBuilderCustomizer"
  };

  private final boolean hasCustomizedLibrary;
  private final ObjectProvider<Client> sharedClients;
  private final ClusterCalls calls;

  FeignRouter(ClusterCalls calls, ApplicationContext context) {
    this.hasCustomizedLibrary = FrameworkBeans.hasCustomBean(context, CUSTOMIZING_TYPE_NAMES);
    this.sharedClients = context.getBeanProvider(Client.class);
    this.calls = calls;
  }

  /** The first capability is the innermost, so the others, such as tracing, see every call. */
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  @Override
  public Client enrich(Client client) {
    String className = client.getClass().getName();
    boolean isTransport =
        className.matches(DEFAULT_CLIENT_PATTERN)
            || isBuiltBySpringCloud(client)
            || calls.isDeclaredTransport(client);
    boolean compressesBody = !className.matches("feign\\.(okhttp|http.?client).*");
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

  /** Includes the load balancer, whose task the cluster takes over, and the client inside it. */
  private boolean isBuiltBySpringCloud(Client client) {
    return !hasCustomizedLibrary
        && sharedClients.stream()
            .anyMatch(
                bean ->
                    client.equals(bean) || client.equals(Transports.readField(bean, "delegate")));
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
            /* decompressesBody= */ true,
            /* cookies= */ null);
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
