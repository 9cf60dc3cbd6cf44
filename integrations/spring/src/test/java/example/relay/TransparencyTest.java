package example.relay;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.web.LinkServer;
import dev.pulsecache.store.StoreCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.http.client.ClientHttpRequestFactoryBuilder;
import org.springframework.boot.restclient.RestClientCustomizer;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.core.task.TaskDecorator;
import org.springframework.http.HttpMethod;
import org.springframework.http.client.BufferingClientHttpRequestFactory;
import org.springframework.http.client.ClientHttpRequest;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.web.client.RestClient;

/** Runs the same two applications with and without the cache, and compares what they observe. */
@Timeout(180)
class TransparencyTest {
  static final List<String> CLIENTS =
      List.of("rest-client", "http-interface", "web-client", "feign");

  private static final String[] TRACE_HEADERS = {
    "traceparent",
    "00-" + CalleeApplication.TRACE_ID + "-b7ad6b7169203331-01",
    "baggage",
    "tenant=north"
  };

  private static final String[] COOKIE_SETTINGS = {
    "--spring.http.clients.cookie-handling=enable",
    "--spring.http.clients.imperative.factory=jdk",
    "--spring.http.clients.reactive.connector=jdk"
  };

  @AutoClose static StoreCluster cluster;
  @AutoClose static ConfigurableApplicationContext plainCallee;
  @AutoClose static ConfigurableApplicationContext plainCaller;
  @AutoClose static ConfigurableApplicationContext callee;
  @AutoClose static ConfigurableApplicationContext caller;

  @AutoClose
  static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  static Path clusterFile;

  static class OpenSecurity {
    @Bean
    SecurityFilterChain filterChain(HttpSecurity http) {
      return http.csrf(csrf -> csrf.disable()).headers(headers -> headers.disable()).build();
    }
  }

  /** Adds a header, and sends every request to the callee without the cache. */
  static final class HeaderFactory extends SimpleClientHttpRequestFactory {
    @Override
    public ClientHttpRequest createRequest(URI uri, HttpMethod method) throws IOException {
      var request = super.createRequest(URI.create(getUrl(plainCallee) + uri.getPath()), method);
      request.getHeaders().set("Library", "custom");
      return request;
    }
  }

  static class CustomizedLibrary {
    @Bean
    ClientHttpRequestFactoryBuilder<?> factoryBuilder() {
      return _ -> new HeaderFactory();
    }
  }

  @BeforeAll
  static void startServices(@TempDir Path directory) throws IOException {
    Map<String, Integer> instanceCounts = Map.of("caller", 1, "callee", 1, "timed", 1);
    cluster = new StoreCluster(directory, 1, instanceCounts, Map.of("lease", Map.of()), _ -> {});
    instanceCounts.keySet().forEach(service -> cluster.stopProcess(service + "-0"));
    clusterFile = directory.resolve("cluster.yaml");
    ClusterFile.parse(
            "{services: {caller: {}, callee: {}, timed: {}}, request_timeout: 10m, audit_sample_rate: 0}")
        .withProcesses(cluster.getConfig().getProcesses())
        .write(clusterFile);
    plainCallee = startService(CalleeApplication.class, "--pulse.enabled=false");
    callee = startService(CalleeApplication.class, "--pulse.instance-id=callee-0");
    plainCaller = startPlainCaller();
    caller = startCaller("caller-0");
  }

  private static ConfigurableApplicationContext startPlainCaller(String... settings) {
    return startService(
        CallerApplication.class,
        concat(settings, "--pulse.enabled=false", "--callee.url=" + getUrl(plainCallee)));
  }

  private static ConfigurableApplicationContext startCaller(String instanceId, String... settings) {
    return startService(
        CallerApplication.class,
        concat(settings, "--pulse.instance-id=" + instanceId, "--callee.url=http://callee"));
  }

  private static ConfigurableApplicationContext startService(Class<?> type, String... settings) {
    return SpringApplication.run(
        new Class<?>[] {type, OpenSecurity.class},
        concat(
            settings,
            "--server.port=0",
            "--server.address=127.0.0.1",
            "--server.compression.enabled=true",
            "--spring.cloud.circuitbreaker.resilience4j.enabled=false",
            "--spring.main.banner-mode=off",
            "--spring.cloud.openfeign.compression.request.enabled=true",
            "--spring.cloud.openfeign.compression.response.enabled=true",
            "--management.tracing.baggage.remote-fields=tenant",
            "--pulse.cluster-file=" + clusterFile,
            "--pulse.trusted-calls=org.springframework.context.annotation.Configuration.*,org.example.**,${declaration:example.none.**}",
            "--spring.autoconfigure.exclude="
                + "org.springframework.boot.jdbc.autoconfigure.DataSourceAutoConfiguration"));
  }

  private static String[] concat(String[] first, String... second) {
    return Stream.of(first, second).flatMap(Stream::of).toArray(String[]::new);
  }

  @AfterEach
  void releaseBlockedRequests() {
    for (ConfigurableApplicationContext service : List.of(plainCallee, callee)) {
      List<CountDownLatch> latches = new ArrayList<>();
      service.getBean(CalleeApplication.class).getBlockedRequests().drainTo(latches);
      latches.forEach(CountDownLatch::countDown);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/plain/names",
        "/plain/text",
        "/envelope/names",
        "/etag/names",
        "/etag/text",
      })
  void sendsSameResponseOnMissesAndHits(String path) {
    for (int count : List.of(1, 2000, 100_000)) {
      String target = path + "?count=" + count;
      for (String coding : List.of("identity", "gzip")) {
        HttpResponse<String> expected = sendGet(plainCallee, target, "Accept-Encoding", coding);
        assertThat(expected.statusCode()).isEqualTo(200);
        waitUntil(
            () -> {
              HttpResponse<String> response = sendGet(callee, target, "Accept-Encoding", coding);
              assertThat(describeResponse(response))
                  .as(target + " " + coding)
                  .isEqualTo(describeResponse(expected));
              return response.headers().allValues("Cache-Status").contains("pulse; hit");
            });
      }
    }
  }

  @Test
  void answersConditionalRequest() {
    String target = "/etag/names?count=7";
    String etag = sendGet(plainCallee, target).headers().firstValue("ETag").orElseThrow();
    for (int index = 0; index < 3; index++) {
      assertThat(sendGet(callee, target, "If-None-Match", etag).statusCode()).isEqualTo(304);
    }
  }

  @ParameterizedTest
  @FieldSource("CLIENTS")
  void sendsSameRequest(String client) {
    assertThat(assertSameCall(client, "/echo?a=1%2B2&b", 0))
        .contains("interceptor=", "user-agent=present");
    for (int bodyLength : List.of(1, 10_000, 3 << 20)) {
      assertSameCall(client, "/echo", bodyLength);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rest-client", "http-interface", "web-client"})
  void keepsTraceAndBaggage(String client) {
    assertThat(assertSameCall(client, "/echo", 0))
        .contains("traceparent=continued", "tenant=north");
  }

  @ParameterizedTest
  @FieldSource("CLIENTS")
  void receivesSameResponse(String client) {
    for (int code : List.of(200, 404, 500)) {
      assertSameCall(client, "/status?code=" + code, 0);
      assertSameCall(client, "/status?code=" + code, 1);
    }
    assertThat(assertSameCall(client, "/logo", 0)).contains("max-age=60");
    for (int index = 0; index < 3; index++) {
      assertSameCall(client, "/envelope/names?count=2000", 0);
      assertSameCall(client, "/plain/names?count=100000", 0);
    }
  }

  /** The request timeout and the callee's block are both far above the clients' timeouts. */
  @Test
  void keepsReadTimeouts() {
    String[] settings = {
      "--spring.http.clients.read-timeout=200ms",
      "--spring.cloud.openfeign.client.config.callee.read-timeout=200"
    };
    try (var plain = startPlainCaller(settings);
        var cached = startCaller("timed-0", settings)) {
      for (String client : CLIENTS) {
        assertSameTimeout(plain, cached, client);
      }
    }
  }

  @Test
  void keepsReadTimeoutOfGroup() {
    String setting = "--spring.http.serviceclient.callee.read-timeout=200ms";
    try (var plain = startPlainCaller(setting);
        var cached = startCaller("timed-0", setting)) {
      assertSameTimeout(plain, cached, "http-interface");
    }
  }

  private static void assertSameTimeout(
      ConfigurableApplicationContext plain, ConfigurableApplicationContext cached, String client) {
    String expected = sendCall(plain, client, "/blocked", 0);
    assertThat(expected).startsWith("failed");
    assertThat(sendCall(cached, client, getUrl(plainCallee) + "/blocked", 0)).isEqualTo(expected);
    assertThat(sendCall(cached, client, "/blocked", 0)).isEqualTo(expected);
    assertThat(sendCall(cached, client, "/blocked", 1)).isEqualTo(expected);
  }

  @Test
  void cachesCallOfClientWithReadTimeout() {
    try (var timed = startCaller("timed-0", "--spring.http.clients.read-timeout=1m")) {
      waitUntil(
          () ->
              sendGet(timed, "/greeting")
                  .headers()
                  .allValues("Cache-Status")
                  .contains("pulse; hit"));
      assertThat(sendGet(timed, "/greeting").body()).isEqualTo("hello");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"theme=dark; Path=/; SameSite=Lax; Max-Age=60; HttpOnly", "cart={\"items\":0}"})
  void keepsCookiesOfWebClient(String cookie) {
    String target = "/cookies?cookie=" + URLEncoder.encode(cookie, UTF_8);
    assertThat(sendGet(caller, target).body())
        .startsWith("a=1; b=2")
        .isEqualTo(sendGet(plainCaller, target).body());
  }

  @ParameterizedTest
  @ValueSource(strings = {"rest-client", "web-client"})
  void sendsCookiesThatTheClientKeeps(String client) {
    try (var plain = startPlainCaller(COOKIE_SETTINGS);
        var cached = startCaller("timed-0", COOKIE_SETTINGS)) {
      for (String cookie :
          List.of(
              "a=1; Path=/",
              "b=2; Path=/other",
              "c=3; Expires=Fri, 01 Jan 2100 00:00:00 GMT",
              "a=; Path=/; Max-Age=0")) {
        for (String target :
            List.of("/login?cookie=" + URLEncoder.encode(cookie, UTF_8), "/session")) {
          assertThat(sendCall(cached, client, target, 0))
              .as(cookie)
              .startsWith("200")
              .isEqualTo(sendCall(plain, client, target, 0));
        }
      }
      assertThat(sendCall(cached, client, "/session", 0)).endsWith("c=3");
      for (int index = 0; index < 2; index++) {
        assertThat(sendGet(cached, "/cookies?cookie=d=4").body())
            .as("beside the request's own cookies")
            .isEqualToIgnoringWhitespace(sendGet(plain, "/cookies?cookie=d=4").body());
      }
    }
  }

  @Test
  void dropsResultOfCallWithoutCookie() {
    try (var cached = startCaller("timed-0", COOKIE_SETTINGS)) {
      waitUntil(
          () ->
              sendGet(cached, "/session")
                  .headers()
                  .allValues("Cache-Status")
                  .contains("pulse; hit"));

      for (String cookie : List.of("a=1", "a=2")) {
        sendCall(cached, "rest-client", "/login?cookie=" + cookie, 0);
        for (int index = 0; index < 3; index++) {
          assertThat(sendGet(cached, "/session").body()).isEqualTo(cookie);
        }
      }
    }
  }

  /** As the JDK's client does. Reactor Netty sends the bytes, which Tomcat refuses. */
  @Test
  void encodesTargetOutsideAscii() {
    assertThat(sendCall(caller, "rest-client", "/echo?text=caf\u00e9", 0))
        .contains("text=caf%C3%A9");
  }

  @Test
  void routesCustomizedLibraryOnlyIfDeclared() {
    String customizer = "--spring.main.sources=" + CustomizedLibrary.class.getName();
    try (var customized = startCaller("timed-0", customizer)) {
      assertThat(sendCall(customized, "rest-client", "/echo", 0)).contains("library=[custom]");
    }
    String declaration = "--declaration=" + HeaderFactory.class.getName() + ".*";
    try (var declared = startCaller("timed-0", customizer, declaration)) {
      assertThat(sendCall(declared, "rest-client", "/address", 0)).endsWith("0.0.0.0");
    }
  }

  @Test
  void routesTransportThatCustomizerSets() {
    var factory = new BufferingClientHttpRequestFactory(new SimpleClientHttpRequestFactory());
    assertThat(fetchWithFactory(factory, "http://callee/address")).isEqualTo("0.0.0.0");
    assertThat(fetchWithFactory(factory, getUrl(callee) + "/address")).isEqualTo("127.0.0.1");
  }

  @Test
  void keepsRedirectPolicyOfJdkClient() {
    assertThat(fetchWithFactory(new JdkClientHttpRequestFactory(), "http://callee/moved"))
        .isEqualTo("moved");
  }

  @Test
  void keepsFactoryThatChangesRequests() {
    assertThat(fetchWithFactory(new HeaderFactory(), "http://callee/echo"))
        .contains("library=[custom]");
  }

  /** Applies the customizers as if the application's own had set {@code factory}. */
  private static String fetchWithFactory(ClientHttpRequestFactory factory, String url) {
    RestClient.Builder builder = RestClient.builder();
    RestClientCustomizer own = caller.getBean("headerCustomizer", RestClientCustomizer.class);
    caller
        .getBeanProvider(RestClientCustomizer.class)
        .orderedStream()
        .forEach(
            customizer ->
                customizer.customize(
                    customizer.equals(own) ? builder.requestFactory(factory) : builder));
    return builder.build().get().uri(url).retrieve().body(String.class);
  }

  @Test
  void leavesLoadBalancerAndCountsClientsInZoneDrain() throws IOException {
    try (var service = startCaller("timed-0")) {
      ServiceNode node = service.getBean(EmbeddedNode.class).serviceNode;
      node.getCordon().markUnready();
      waitUntil(() -> sendGet(service, "/actuator/health/readiness").statusCode() == 503);
      assertThat(node.getPlainRequests().getStartedCount()).isZero();
      assertThat(service.getBean(LinkServer.class).isRunning()).isTrue();

      assertThat(sendCall(service, "rest-client", "/logo", 0)).endsWith("logo");
      assertThat(node.getPlainRequests().getStartedCount()).isOne();

      node.getCordon().resumeServing();
      waitUntil(() -> sendGet(service, "/actuator/health/readiness").statusCode() == 200);
    }
  }

  @Test
  void addsNoTaskDecorator() {
    assertThat(caller.getBeanNamesForType(TaskDecorator.class))
        .isEqualTo(plainCaller.getBeanNamesForType(TaskDecorator.class));
  }

  @Test
  void grantsAddressOfInternalCallOnlyToServices() {
    assertThat(sendCall(caller, "rest-client", "/address", 0)).endsWith(" 0.0.0.0");
    assertThat(sendCall(caller, "rest-client", "/address", 1)).endsWith(" 0.0.0.0");
    assertThat(sendGet(callee, "/address", "Pulse-Context", "x").body()).isEqualTo("127.0.0.1");
  }

  /** Such a request has waited in the web server until its call timed out, or is a replay. */
  @Test
  void refusesTokenOfEndedCall() {
    String token = sendCall(caller, "rest-client", "/token", 0).replaceFirst(".* ", "");
    assertThat(sendGet(callee, "/address", "Pulse-Context", token).statusCode()).isEqualTo(410);
  }

  @Test
  @ExpectedToFail(
      value = "A call by name has the remote address 0.0.0.0",
      withExceptions = AssertionError.class)
  void keepsRemoteAddressOfCaller() {
    assertSameCall("rest-client", "/address", 0);
  }

  @Test
  @ExpectedToFail(
      value = "A call by name cannot exceed the payload limit of a link",
      withExceptions = AssertionError.class)
  void sendsBodyAbovePayloadLimit() {
    assertSameCall("rest-client", "/echo", 9 << 20);
  }

  @CanIgnoreReturnValue
  private static String assertSameCall(String client, String target, int bodyLength) {
    String expected = sendCall(plainCaller, client, target, bodyLength);
    assertThat(expected).doesNotStartWith("failed");
    assertThat(abbreviate(sendCall(caller, client, target, bodyLength)))
        .as(target + " with " + bodyLength + " bytes")
        .isEqualTo(abbreviate(expected));
    return expected;
  }

  private static String abbreviate(String text) {
    return text.length() < 1000 ? text : text.substring(0, 100) + "... " + text.hashCode();
  }

  private static String sendCall(
      ConfigurableApplicationContext service, String client, String target, int bodyLength) {
    String query =
        "client=%s&target=%s&bodyLength=%d"
            .formatted(client, URLEncoder.encode(target, UTF_8), bodyLength);
    return sendGet(service, "/call?" + query, TRACE_HEADERS).body();
  }

  /** Omits the framing and the compressed bytes, which depend on when the server flushes. */
  private static List<Object> describeResponse(HttpResponse<String> response) throws IOException {
    var headers = new TreeMap<>(response.headers().map());
    headers
        .keySet()
        .removeAll(List.of("cache-status", "content-length", "date", "transfer-encoding"));
    headers.keySet().removeAll(List.of("content-encoding", "vary"));
    String body = response.body();
    if (response.headers().allValues("Content-Encoding").contains("gzip")) {
      try (var input = new GZIPInputStream(new ByteArrayInputStream(body.getBytes(ISO_8859_1)))) {
        body = new String(input.readAllBytes(), ISO_8859_1);
      }
    }
    return List.of(response.statusCode(), headers, abbreviate(body));
  }

  private static HttpResponse<String> sendGet(
      ConfigurableApplicationContext service, String target, String... headers) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getUrl(service) + target))
            .headers(concat(headers, "Accept", "*/*"))
            .timeout(StoreCluster.TIMEOUT)
            .build();
    return CLIENT.sendAsync(request, HttpResponse.BodyHandlers.ofString(ISO_8859_1)).join();
  }

  private static String getUrl(ConfigurableApplicationContext service) {
    return "http://127.0.0.1:" + service.getEnvironment().getProperty("local.server.port");
  }
}
