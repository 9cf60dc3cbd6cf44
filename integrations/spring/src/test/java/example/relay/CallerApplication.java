package example.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.spring.PulseCacheable;
import feign.Capability;
import feign.Client;
import feign.Request;
import feign.Response;
import java.io.IOException;
import java.net.URI;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.restclient.RestClientCustomizer;
import org.springframework.cloud.openfeign.EnableFeignClients;
import org.springframework.cloud.openfeign.FeignClient;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.core.task.TaskDecorator;
import org.springframework.http.HttpMethod;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.reactive.function.client.ClientRequest;
import org.springframework.web.reactive.function.client.WebClient;
import org.springframework.web.service.annotation.GetExchange;
import org.springframework.web.service.annotation.PostExchange;
import org.springframework.web.service.registry.ImportHttpServices;

/** Calls {@code callee.url} with each kind of client, each of which adds a header of its own. */
@EnableAutoConfiguration
@EnableFeignClients(clients = CallerApplication.FeignCallee.class)
@ImportHttpServices(group = "callee", types = CallerApplication.HttpCallee.class)
@RestController
class CallerApplication {
  @FeignClient(name = "callee", url = "${callee.url}")
  interface FeignCallee {
    @GetMapping
    Response sendGet(URI uri);

    @PostMapping(consumes = "application/json")
    Response sendPost(URI uri, @RequestBody String body);
  }

  interface HttpCallee {
    @GetExchange
    ResponseEntity<String> sendGet(URI uri);

    @PostExchange
    ResponseEntity<String> sendPost(URI uri, @RequestBody String body);
  }

  /** Wraps the client and has no order, like the capability of Micrometer. */
  public static final class HeaderCapability implements Capability {
    @Override
    public Client enrich(Client client) {
      return (request, options) -> {
        Map<String, Collection<String>> headers = new HashMap<>(request.headers());
        headers.put("Interceptor", List.of("feign"));
        return client.execute(
            Request.create(
                request.httpMethod(),
                request.url(),
                headers,
                request.body(),
                request.charset(),
                request.requestTemplate()),
            options);
      };
    }
  }

  private final ApplicationContext context;
  private final String calleeUrl;
  private final RestClient restClient;

  CallerApplication(
      ApplicationContext context,
      @Value("${callee.url}") String calleeUrl,
      RestClient.Builder builder) {
    this.restClient = builder.build();
    this.context = context;
    this.calleeUrl = calleeUrl;
  }

  @Bean
  static Capability headerCapability() {
    return new HeaderCapability();
  }

  @Bean
  static TaskDecorator tenantDecorator() {
    return task -> task;
  }

  @Bean
  static RestClientCustomizer headerCustomizer() {
    return builder ->
        builder
            .defaultStatusHandler(_ -> true, (_, _) -> {})
            .requestInterceptor(
                (request, body, execution) -> {
                  request.getHeaders().set("Interceptor", "rest-client");
                  return execution.execute(request, body);
                });
  }

  /** Returns the status, the caching directives and the body. A {@code bodyLength} selects POST. */
  @GetMapping("/call")
  String sendCall(
      @RequestParam String client,
      @RequestParam String target,
      @RequestParam(defaultValue = "0") int bodyLength) {
    URI uri = URI.create(target.startsWith("/") ? calleeUrl + target : target);
    String body = "x".repeat(bodyLength);
    try {
      ResponseEntity<String> response = sendRequest(client, uri, body);
      return "%d %s %s"
          .formatted(
              response.getStatusCode().value(),
              response.getHeaders().getCacheControl(),
              response.getBody());
    } catch (IOException | RuntimeException e) {
      return "failed with " + e.getClass().getSimpleName();
    }
  }

  @PulseCacheable
  @GetMapping("/greeting")
  String fetchGreeting() {
    return restClient.get().uri(calleeUrl + "/greeting").retrieve().body(String.class);
  }

  @PulseCacheable
  @GetMapping("/session")
  String fetchSession() {
    return restClient.get().uri(calleeUrl + "/session").retrieve().body(String.class);
  }

  /** Returns the cookies that the callee got, and how the client has parsed {@code cookie}. */
  @GetMapping("/cookies")
  String exchangeCookies(@RequestParam String cookie) {
    return createWebClient()
        .post()
        .uri(calleeUrl + "/cookies")
        .cookie("a", "1")
        .cookie("b", "2")
        .bodyValue(cookie)
        .exchangeToMono(
            response ->
                response
                    .bodyToMono(String.class)
                    .map(
                        body ->
                            body
                                + " "
                                + response.cookies().toString().replaceAll("Expires=[^;]*", "")))
        .block();
  }

  private ResponseEntity<String> sendRequest(String client, URI uri, String body)
      throws IOException {
    HttpMethod method = body.isEmpty() ? HttpMethod.GET : HttpMethod.POST;
    return switch (client) {
      case "feign" -> sendByFeign(uri, body);
      case "http-interface" -> {
        HttpCallee callee = context.getBean(HttpCallee.class);
        yield body.isEmpty() ? callee.sendGet(uri) : callee.sendPost(uri, body);
      }
      case "web-client" -> {
        var request = createWebClient().method(method).uri(uri);
        yield (body.isEmpty() ? request : request.bodyValue(body))
            .exchangeToMono(response -> response.toEntity(String.class))
            .block();
      }
      default -> {
        var request = restClient.method(method).uri(uri);
        yield (body.isEmpty() ? request : request.body(body)).retrieve().toEntity(String.class);
      }
    };
  }

  private WebClient createWebClient() {
    return context
        .getBean(WebClient.Builder.class)
        .codecs(codecs -> codecs.defaultCodecs().maxInMemorySize(-1))
        .filter(
            (request, next) ->
                next.exchange(ClientRequest.from(request).header("Interceptor", "web").build()))
        .build();
  }

  private ResponseEntity<String> sendByFeign(URI uri, String body) throws IOException {
    FeignCallee callee = context.getBean(FeignCallee.class);
    try (Response response = body.isEmpty() ? callee.sendGet(uri) : callee.sendPost(uri, body)) {
      var entity = ResponseEntity.status(response.status());
      response
          .headers()
          .getOrDefault("Cache-Control", List.of())
          .forEach(value -> entity.header("Cache-Control", value));
      return entity.body(new String(response.body().asInputStream().readAllBytes(), UTF_8));
    }
  }
}
