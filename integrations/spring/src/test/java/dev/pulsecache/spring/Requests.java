package dev.pulsecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.runtime.diagnostics.CallExplanation;
import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.awaitility.Awaitility;
import org.springframework.context.ApplicationContext;
import org.springframework.http.HttpHeaders;
import org.springframework.http.ResponseEntity;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.web.client.RestClient;

/** An HTTP client of the test services. Each {@code headers} alternates names and values. */
final class Requests {
  private static final RestClient CLIENT =
      RestClient.builder()
          .requestFactory(new SimpleClientHttpRequestFactory())
          .defaultHeader("Accept", "*/*")
          .defaultStatusHandler(_ -> true, (_, _) -> {})
          .build();

  private Requests() {}

  static ResponseEntity<String> sendGet(
      ApplicationContext service, String target, String... headers) {
    var request = CLIENT.get().uri(URI.create(getUrl(service) + target));
    for (int index = 0; index < headers.length; index += 2) {
      request.header(headers[index], headers[index + 1]);
    }
    var response = new AtomicReference<ResponseEntity<String>>();
    PulseCache.runDetached(() -> response.set(request.retrieve().toEntity(String.class)));
    return response.get();
  }

  static String getBody(ApplicationContext service, String target, String... headers) {
    return sendGet(service, target, headers).getBody();
  }

  static String waitForHit(ApplicationContext service, String target, String... headers) {
    return waitForStatus("pulse; hit", service, target, headers).getBody();
  }

  /** Repeats {@code call} on this thread until it leaves {@code runCount} unchanged. */
  static void waitForJavaHit(AtomicInteger runCount, Runnable call) {
    Awaitility.await()
        .atMost(StoreCluster.TIMEOUT)
        .pollInSameThread()
        .until(
            () -> {
              int initialRunCount = runCount.get();
              call.run();
              return runCount.get() == initialRunCount;
            });
  }

  static ResponseEntity<String> waitForStatus(
      String cacheStatus, ApplicationContext service, String target, String... headers) {
    return Awaitility.await()
        .atMost(StoreCluster.TIMEOUT)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> sendGet(service, target, headers),
            response -> getCacheStatus(response).matches(".*" + cacheStatus));
  }

  /** Returns the body of a response that is repeatedly not cached for {@code reasonPattern}. */
  static String readUncached(
      String reasonPattern, ApplicationContext service, String target, String... headers) {
    ResponseEntity<String> response =
        waitForStatus("detail=(" + reasonPattern + ")", service, target, headers);
    for (int index = 0; index < 3; index++) {
      assertThat(getCacheStatus(sendGet(service, target, headers))).contains("detail=");
    }
    return response.getBody();
  }

  /** Returns what {@code pulse explain} says about the latest call of a method of {@code back}. */
  static String explainLatestCall(String methodName) throws IOException {
    var request = new CacheRoutes.ExplainRequest("back." + methodName, null, "");
    return postToAdmin(CacheRoutes.EXPLAIN_PATH, request, CallExplanation.class).state();
  }

  static <T> T postToAdmin(String path, Object request, Class<T> type) throws IOException {
    ClusterConfig config = TestServices.cluster.getConfig();
    try (var admin = new AdminClient(config, StoreCluster.TIMEOUT)) {
      return admin.postJson(config.getProcess("back-0").adminAddress(), path, request, type).join();
    }
  }

  static String getCacheStatus(ResponseEntity<?> response) {
    return String.valueOf(response.getHeaders().getFirst("Cache-Status"));
  }

  static boolean isHit(ResponseEntity<?> response) {
    return getCacheStatus(response).equals("pulse; hit");
  }

  static String[] authenticateAs(String user) {
    return new String[] {
      "Authorization", "Basic " + HttpHeaders.encodeBasicAuth(user, "test", UTF_8)
    };
  }

  static String getUrl(ApplicationContext service) {
    return "http://127.0.0.1:" + service.getEnvironment().getProperty("local.server.port");
  }
}
