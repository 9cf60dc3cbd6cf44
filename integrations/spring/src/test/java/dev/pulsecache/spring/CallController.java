package dev.pulsecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import feign.Feign;
import feign.RequestLine;
import io.github.resilience4j.circuitbreaker.CallNotPermittedException;
import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.MDC;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cloud.openfeign.FeignClient;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.reactive.function.client.WebClient;
import org.springframework.web.service.annotation.GetExchange;
import org.springframework.web.service.annotation.PutExchange;
import reactor.core.publisher.Mono;

/** Calls other services with each kind of client. */
@RestController
class CallController {
  @FeignClient(name = "back", url = "http://back")
  interface FeignBack {
    @GetMapping("/moved/twice")
    String getMovedPrice();

    @GetMapping("/price")
    String getPrice();

    @PutMapping("/price")
    void putPrice(@RequestBody String cents);
  }

  interface HttpBack {
    @GetExchange("/price")
    String getPrice();

    @PutExchange("/price")
    void putPrice(@RequestBody String cents);
  }

  interface PlainFeign {
    @RequestLine("GET")
    String getBody();
  }

  private final Duration requestTimeout = TestServices.cluster.getConfig().requestTimeout();
  private final RestClient client;
  private final WebClient webClient;
  private final FeignBack feignBack;
  private final HttpBack httpBack;
  private final AsyncTaskExecutor executor;
  private final CachingClient cachingClient;
  private final CompletableFuture<String> sharedFuture = CompletableFuture.supplyAsync(() -> "100");
  private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
  private final HttpClient jdkClient = HttpClient.newHttpClient();
  private final CircuitBreaker breaker = CircuitBreaker.ofDefaults("back");

  static class CachingClient {
    @Cacheable(cacheNames = "synchronized-bodies", sync = true)
    String getBodyOnce(String url) {
      return getBody(url);
    }

    @Cacheable("bodies")
    String getBody(String url) {
      return RestClient.create().get().uri(url).retrieve().body(String.class);
    }
  }

  CallController(
      RestClient.Builder builder,
      WebClient.Builder webBuilder,
      FeignBack feignBack,
      HttpBack httpBack,
      AsyncTaskExecutor executor,
      CachingClient cachingClient) {
    this.client = builder.build();
    this.webClient = webBuilder.build();
    this.feignBack = feignBack;
    this.httpBack = httpBack;
    this.executor = executor;
    this.cachingClient = cachingClient;
    breaker.transitionToForcedOpenState();
  }

  /** Passes the credentials on in an interceptor, as OAuth clients do. */
  @PulseCacheable
  @GetMapping("/call")
  ResponseEntity<String> callUrl(
      @RequestParam String url, @RequestHeader Optional<String> authorization) {
    return client
        .mutate()
        .requestInterceptor(
            (request, body, execution) -> {
              authorization.ifPresent(value -> request.getHeaders().set("Authorization", value));
              return execution.execute(request, body);
            })
        .build()
        .get()
        .uri(URI.create(url))
        .exchange(
            (_, response) ->
                ResponseEntity.status(response.getStatusCode())
                    .body(response.bodyTo(String.class)));
  }

  @PulseCacheable
  @GetMapping("/cluster/{kind}")
  String callCluster(@PathVariable String kind) throws InterruptedException {
    String url = "http://back/price";
    return switch (kind) {
      case "feign" -> feignBack.getPrice();
      case "moved-feign" -> feignBack.getMovedPrice();
      case "moved-rest-client" -> readBody("http://back/moved/twice");
      case "moved-web-client" -> fetchBody("http://back/moved/twice").block();
      case "http-interface" -> httpBack.getPrice();
      case "web-client" -> fetchBody(url).block();
      case "web-client-chain" ->
          Mono.zip(fetchBody("http://back/user"), fetchBody("http://back/user"))
              .flatMap(_ -> fetchBody(url))
              .block();
      case "head" -> {
        var response = client.head().uri(url).retrieve().toBodilessEntity();
        yield "length " + response.getHeaders().getContentLength();
      }
      case "slow" -> {
        Thread.sleep(requestTimeout);
        yield readBody("http://back/price?uncached");
      }
      case "spanning" -> {
        Thread.sleep(requestTimeout.minusMillis(2700));
        yield readBody("http://back/delayed?delayMs=3000");
      }
      case "service-token" ->
          client
              .get()
              .uri("http://back/secured/price")
              .headers(headers -> headers.setBasicAuth("service", "test"))
              .retrieve()
              .body(String.class);
      default -> readBody(url);
    };
  }

  /** Returns this service's trace id, and the {@code traceparent} that the callee received. */
  @PulseCacheable
  @GetMapping("/traced-call")
  String callInTrace() {
    return MDC.get("traceId") + " " + readBody("http://back/trace");
  }

  @PulseCacheable
  @GetMapping("/token-call")
  String callWithToken(@RequestParam long expiry) {
    byte[] claims = ("{\"exp\":" + expiry + "}").getBytes(UTF_8);
    String token =
        "e30." + Base64.getUrlEncoder().withoutPadding().encodeToString(claims) + ".c2ln";
    return client
        .get()
        .uri("http://back/response?status=200&name=X&value=1")
        .headers(headers -> headers.setBearerAuth(token))
        .retrieve()
        .body(String.class);
  }

  @PulseCacheable
  @GetMapping("/constant")
  String getConstant() {
    return "constant";
  }

  void putPrice(String kind, String cents) {
    String url = "http://back/price";
    switch (kind) {
      case "feign" -> feignBack.putPrice(cents);
      case "http-interface" -> httpBack.putPrice(cents);
      case "web-client" ->
          webClient.put().uri(url).bodyValue(cents).retrieve().toBodilessEntity().block();
      default -> client.put().uri(url).body(cents).retrieve().toBodilessEntity();
    }
  }

  @PulseCacheable
  @GetMapping("/external/{kind}")
  String callExternal(@PathVariable String kind, @RequestParam URI url) throws Exception {
    return switch (kind) {
      case "socket" -> {
        try (var socket = new Socket(url.getHost(), url.getPort())) {
          socket.getOutputStream().write("GET /price HTTP/1.0\r\n\r\n".getBytes(UTF_8));
          yield new String(socket.getInputStream().readAllBytes(), UTF_8)
              .replaceAll("(?s).*\n", "");
        }
      }
      case "url-connection" -> {
        try (InputStream body = url.toURL().openStream()) {
          yield new String(body.readAllBytes(), UTF_8);
        }
      }
      case "jdk-client" ->
          jdkClient
              .send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString())
              .body();
      case "inline-client" -> RestClient.create().get().uri(url).retrieve().body(String.class);
      case "feign" -> Feign.builder().target(PlainFeign.class, url.toString()).getBody();
      case "web-client" -> fetchBody(url.toString()).block();
      case "common-pool" -> CompletableFuture.supplyAsync(() -> readBody(url.toString())).join();
      case "boot-executor" -> executor.submitCompletable(() -> readBody(url.toString())).join();
      case "spring-cache" -> cachingClient.getBody(url.toString());
      case "synchronized-cache" -> cachingClient.getBodyOnce(url.toString());
      case "shared-future" -> sharedFuture.join();
      case "queue" -> messages.offer("audit") ? "100" : "full";
      case "open-breaker-in-task" ->
          CompletableFuture.supplyAsync(() -> callOpenBreaker(url)).join();
      case "open-breaker" -> callOpenBreaker(url);
      default -> readBody(url.toString());
    };
  }

  private String callOpenBreaker(URI url) {
    try {
      return breaker.executeSupplier(() -> readBody(url.toString()));
    } catch (CallNotPermittedException _) {
      return "100";
    }
  }

  private String readBody(String url) {
    return client.get().uri(url).retrieve().body(String.class);
  }

  private Mono<String> fetchBody(String url) {
    return webClient.get().uri(url).retrieve().bodyToMono(String.class);
  }
}
