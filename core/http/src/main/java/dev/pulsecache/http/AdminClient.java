package dev.pulsecache.http;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.transport.DeploymentIdentity;
import dev.pulsecache.transport.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Calls the {@link AdminServer}s of one cluster with that cluster's credentials. Thread-safe. A
 * future fails on a timeout, a connection failure, or any status but 200. A {@code target} is a
 * path with an optional, percent-encoded query.
 */
public final class AdminClient implements AutoCloseable {
  /** The server answered with a status other than 200. */
  public static final class StatusException extends IOException {
    private static final long serialVersionUID = 1;

    private final int statusCode;

    private StatusException(HttpResponse<String> response) {
      super("%s answered %d: %s".formatted(response.uri(), response.statusCode(), response.body()));
      this.statusCode = response.statusCode();
    }

    public boolean isNotFound() {
      return statusCode == 404;
    }

    public boolean isClientError() {
      return statusCode / 100 == 4;
    }
  }

  private static final long RELOAD_INTERVAL_NS = 1_000_000_000;

  private final @Nullable TlsCredentials credentials;
  private final String scheme;
  private final Duration timeout;
  private final DeploymentHeaders deploymentHeaders;

  @GuardedBy("this")
  private HttpClient client;

  @GuardedBy("this")
  private long lastReloadNs = System.nanoTime();

  public AdminClient(ClusterConfig config, Duration timeout) {
    TlsConfig tls = config.security().tls();
    this.credentials = tls == null ? null : new TlsCredentials(config.name(), tls);
    this.client = createClient(credentials);
    this.scheme = config.security().getAdminScheme();
    this.timeout = timeout;
    this.deploymentHeaders = new DeploymentHeaders(config, this::queryIdentity);
  }

  /** Applies the store addresses of a changed cluster file. */
  public void updateConfig(ClusterConfig config) {
    deploymentHeaders.updateConfig(config);
  }

  /** Returns whether {@code /readyz} answers 200 within the timeout. The future never fails. */
  public CompletableFuture<Boolean> isReady(Address address) {
    return getText(address, "/readyz").handle((_, failure) -> failure == null);
  }

  public CompletableFuture<String> getText(Address address, String target) {
    return sendRequest(HttpRequest.newBuilder(), address, target);
  }

  public <T> CompletableFuture<T> getJson(Address address, String target, Class<T> responseType) {
    return getText(address, target)
        .thenApply(text -> JsonMapper.shared().readValue(text, responseType));
  }

  /** Invokes an action with {@code body} encoded as JSON. */
  public <T> CompletableFuture<T> postJson(
      Address address, String target, Object body, Class<T> responseType) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .header("Content-Type", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(
                    JsonMapper.shared().writeValueAsBytes(body)));
    return sendRequest(request, address, target)
        .thenApply(text -> JsonMapper.shared().readValue(text, responseType));
  }

  /** Aborts the requests in progress. */
  @Override
  public synchronized void close() {
    client.shutdownNow();
  }

  /** Sends a request that only a process of this deployment executes. */
  private CompletableFuture<String> sendRequest(
      HttpRequest.Builder request, Address address, String target) {
    return sendHttpRequest(deploymentHeaders.addListedIdentity(request), address, target)
        .thenCompose(
            response ->
                response.statusCode() == DeploymentCheck.IDENTITY_REQUIRED_STATUS
                    ? deploymentHeaders
                        .addReportedIdentity(request)
                        .thenCompose(retry -> sendHttpRequest(retry, address, target))
                    : CompletableFuture.completedFuture(response))
        .thenApply(AdminClient::getBody)
        // The request's own timeout ends with the response headers.
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  private CompletableFuture<DeploymentIdentity> queryIdentity(Address address) {
    return sendHttpRequest(
            deploymentHeaders.addNames(HttpRequest.newBuilder()),
            address,
            DeploymentCheck.IDENTITY_PATH)
        .thenApply(
            response -> JsonMapper.shared().readValue(getBody(response), DeploymentIdentity.class))
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  private CompletableFuture<HttpResponse<String>> sendHttpRequest(
      HttpRequest.Builder request, Address address, String target) {
    URI uri = URI.create(scheme + "://" + address + target);
    if (uri.getHost() == null) {
      // A URI cannot hold every name that DNS can, such as one with an underscore.
      try {
        String literal = InetAddress.getByName(address.host()).getHostAddress();
        return sendHttpRequest(request, new Address(literal, address.port()), target);
      } catch (UnknownHostException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
    return getClient()
        .sendAsync(request.uri(uri).timeout(timeout).build(), HttpResponse.BodyHandlers.ofString());
  }

  /** Follows changed certificates, so that a dashboard can outlive them. */
  private synchronized HttpClient getClient() {
    if (credentials != null && System.nanoTime() - lastReloadNs > RELOAD_INTERVAL_NS) {
      lastReloadNs = System.nanoTime();
      credentials.reloadFiles();
      if (!credentials.getJdkClientContext().equals(client.sslContext())) {
        client.shutdown(); // Its requests in progress complete.
        client = createClient(credentials);
      }
    }
    return client;
  }

  private static HttpClient createClient(@Nullable TlsCredentials credentials) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (credentials != null) {
      builder.sslContext(credentials.getJdkClientContext());
    }
    return builder.build();
  }

  private static String getBody(HttpResponse<String> response) {
    if (response.statusCode() != 200) {
      throw new CompletionException(new StatusException(response));
    }
    return response.body();
  }
}
