package dev.pulsecache.spring;

import dev.pulsecache.postgres.Dependency;
import jakarta.validation.constraints.Max;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.dao.DataAccessException;
import org.springframework.http.HttpStatus;
import org.springframework.http.ResponseEntity;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.security.access.prepost.PreAuthorize;
import org.springframework.security.core.annotation.CurrentSecurityContext;
import org.springframework.security.core.context.SecurityContextHolder;
import org.springframework.validation.annotation.Validated;
import org.springframework.web.bind.annotation.CookieValue;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.server.ResponseStatusException;

@Validated
@RestController
class TestController {
  static final AtomicInteger runCount = new AtomicInteger();

  private final JdbcClient jdbc;
  private final RestClient client;
  private final AsyncTaskExecutor executor;

  TestController(JdbcClient jdbc, RestClient.Builder builder, AsyncTaskExecutor executor) {
    this.jdbc = jdbc;
    this.client = builder.build();
    this.executor = executor;
  }

  private String queryPrice() {
    return jdbc.sql("SELECT cents FROM prices WHERE id = 1").query(String.class).single();
  }

  private String queryDeclaredPrice() {
    return PulseCache.runQuery(Dependency.onRows("prices", "id", 1), this::queryPrice);
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping("/price")
  String getPrice() {
    return queryDeclaredPrice();
  }

  @GetMapping("/unannotated")
  String getRunCount() {
    return "run " + runCount.incrementAndGet();
  }

  @PulseCacheable
  @GetMapping("/price/{mode}")
  String getPriceByMode(@PathVariable String mode) {
    return switch (mode) {
      case "undeclared" -> queryPrice();
      case "common-pool" -> CompletableFuture.supplyAsync(this::queryDeclaredPrice).join();
      case "boot-executor" -> executor.submitCompletable(this::queryDeclaredPrice).join();
      case "wrapped-executor" ->
          CompletableFuture.supplyAsync(
                  this::queryDeclaredPrice, PulseCache.wrapExecutor(Thread::startVirtualThread))
              .join();
      case "fallback" -> {
        try {
          yield PulseCache.runQuery(
              Dependency.onTable("prices"),
              () -> jdbc.sql("SELECT 1 / 0").query(String.class).single());
        } catch (DataAccessException _) {
          yield queryDeclaredPrice();
        }
      }
      default -> throw new ResponseStatusException(HttpStatus.CONFLICT);
    };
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
        .uri(url)
        .exchange(
            (_, response) ->
                ResponseEntity.status(response.getStatusCode())
                    .body(response.bodyTo(String.class)));
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping({"/user", "/secured/user"})
  ResponseEntity<String> getUser(
      @CurrentSecurityContext(expression = "authentication.name") String user,
      @CookieValue(defaultValue = "none") String cart) {
    return ResponseEntity.ok().varyBy("Cookie").body(user + " " + cart);
  }

  @PulseCacheable
  @PreAuthorize("authentication.name == 'ada'")
  @GetMapping("/thread-locals")
  String getThreadLocals() {
    return SecurityContextHolder.getContext().getAuthentication()
        + " "
        + RequestContextHolder.getRequestAttributes();
  }

  @PulseCacheable
  @GetMapping("/response")
  ResponseEntity<Integer> createResponse(
      @RequestParam @Max(599) int status, @RequestParam String name, @RequestParam String value) {
    return ResponseEntity.status(status).header(name, value).body(runCount.incrementAndGet());
  }

  record Echo(List<Integer> ids, OffsetDateTime time) {}

  @PulseCacheable
  @GetMapping("/echo")
  List<Echo> echoArguments(Echo echo) {
    return List.of(echo);
  }

  @PulseCacheable
  @GetMapping("/lossy")
  Map<String, Object> getDecimal() {
    return Map.of("price", new BigDecimal("1.10"));
  }
}
