package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.PulseConstant;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.core.Ordered;
import org.springframework.http.HttpHeaders;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestAttribute;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.filter.OncePerRequestFilter;
import org.springframework.web.servlet.HandlerInterceptor;
import org.springframework.web.servlet.config.annotation.InterceptorRegistry;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;

/** What a caller may cache or share of a callee's responses. */
@ExtendWith(TestServices.Extension.class)
class CallerCacheTest {
  @PulseConstant private static final AtomicBoolean isRevoked = new AtomicBoolean();

  static class TokenFilter extends OncePerRequestFilter {
    @Override
    protected void doFilterInternal(
        HttpServletRequest request, HttpServletResponse response, FilterChain chain)
        throws IOException, ServletException {
      boolean hasToken =
          Stream.of(
                  request.getHeader("Authorization"),
                  request.getHeader("Token"),
                  request.getHeader("Market"),
                  request.getParameter("token"))
              .anyMatch(Objects::nonNull);
      if (hasToken && isRevoked.get()) {
        response.getWriter().write("refused");
      } else {
        request.setAttribute("requestId", request.getHeader("X-Request-Id"));
        chain.doFilter(request, response);
      }
    }
  }

  @RestController
  static class CalleeController implements WebMvcConfigurer {
    @Override
    public void addInterceptors(InterceptorRegistry registry) {
      registry
          .addInterceptor(
              new HandlerInterceptor() {
                @Override
                public boolean preHandle(
                    HttpServletRequest request, HttpServletResponse response, Object handler)
                    throws IOException {
                  Object key =
                      switch (request.getRequestURI()) {
                        case "/callee/query/map" -> request.getParameterMap().get("key");
                        case "/callee/query/text" -> request.getQueryString();
                        case "/callee/query/parameter" -> request.getParameter("key");
                        default -> null;
                      };
                  if (key != null && isRevoked.get()) {
                    response.getWriter().write("refused");
                    return false;
                  }
                  return true;
                }
              })
          .addPathPatterns("/callee/query/*");
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/callee/query/{kind}")
    String getByQuery(@RequestParam String key) {
      return "account";
    }

    @Bean
    static FilterRegistrationBean<Filter> firstFilter(ObjectProvider<JdbcClient> jdbc) {
      var registration =
          new FilterRegistrationBean<Filter>(
              (request, response, chain) -> {
                request.setAttribute(
                    "cents",
                    jdbc.getObject().sql("SELECT cents FROM prices").query(String.class).single());
                chain.doFilter(request, response);
              });
      registration.addUrlPatterns("/callee/first-filter");
      registration.setOrder(Ordered.HIGHEST_PRECEDENCE);
      return registration;
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/callee/first-filter")
    String getFilteredPrice(@RequestAttribute String cents) {
      return cents;
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/callee/account")
    String getAccount() {
      return "account";
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/callee/region")
    String getRegion(@RequestHeader(name = "sales-region", defaultValue = "none") String region) {
      return region;
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/callee/id-header")
    String getIdHeader(@RequestHeader("X-Request-Id") String id) {
      return id;
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/callee/id-attribute")
    String getIdAttribute(@RequestAttribute String requestId) {
      return requestId;
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/callee/ticket")
    int createTicket() throws InterruptedException {
      var _ = new IllegalStateException("caught");
      PulseCache.markUncacheable();
      Thread.sleep(100);
      return ResultController.runCount.incrementAndGet();
    }
  }

  @RestController
  static class RelayController {
    private final RestClient client;

    RelayController(RestClient.Builder builder) {
      client = builder.baseUrl("http://back").build();
    }

    private String callBack(String path, Consumer<HttpHeaders> headers) {
      return client.get().uri(path).headers(headers).retrieve().body(String.class);
    }

    @PulseCacheable
    @GetMapping("/relay")
    String relayHeader(
        @RequestParam String path,
        @RequestParam(defaultValue = "Unused") String name,
        @RequestParam(defaultValue = "unused") String value) {
      return callBack(path, headers -> headers.set(name, value));
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/relay/{kind}")
    String relayToken(@PathVariable String kind, @RequestParam String token) {
      return callBack(
          "/callee/account" + (kind.equals("parameter") ? "?token=" + token : ""),
          headers -> {
            switch (kind) {
              case "basic" -> headers.setBasicAuth("bob", token);
              case "bearer" -> headers.setBearerAuth(token);
              case "derived" -> headers.set("Token", "hash" + token.hashCode());
              case "beside-service" -> {
                headers.setBearerAuth("configured-key");
                headers.set("Token", token);
              }
              case "configured" -> headers.set("Token", "configured-key");
              case "declared" -> headers.set("Market", token);
              default -> {}
            }
          });
    }
  }

  @AfterEach
  void restoreTokens() {
    isRevoked.set(false);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/relay/basic",
        "/relay/derived",
        "/relay/beside-service",
        "/relay/parameter",
        "/relay?path=http://front/relay/bearer"
      })
  void checksUserCredentialsOnEveryCall(String path) {
    for (int index = 0; index < 5; index++) {
      assertThat(getBody(front, path + "?token=test")).isEqualTo("account");
    }
    isRevoked.set(true);
    assertThat(getBody(front, path + "?token=test")).isEqualTo("refused");
  }

  @ParameterizedTest
  @ValueSource(strings = {"map", "text", "parameter"})
  void checksQueryThatAnInterceptorReadsOnEveryCall(String kind) {
    assertThat(waitForHit(front, "/relay?path=/callee/query/bound?key=1")).isEqualTo("account");
    String target = "/relay?path=/callee/query/" + kind + "?key=1";
    for (int index = 0; index < 5; index++) {
      assertThat(getBody(front, target)).isEqualTo("account");
    }
    isRevoked.set(true);
    assertThat(getBody(front, target)).isEqualTo("refused");
  }

  @ParameterizedTest
  @ValueSource(strings = {"configured", "declared"})
  void cachesCallWithKnownHeader(String kind) {
    assertThat(waitForHit(front, "/relay/" + kind + "?token=test")).isEqualTo("account");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id-header", "id-attribute"})
  void doesNotShareRequestId(String path) {
    for (int index = 0; index < 5; index++) {
      assertThat(
              getBody(
                  front, "/relay?path=/callee/" + path + "&name=X-Request-Id&value=id-" + index))
          .isEqualTo("id-" + index);
    }
  }

  @Test
  void doesNotShareUncacheableResponseAfterException() {
    RelayController relay = front.getBean(RelayController.class);
    List<CompletableFuture<String>> tickets =
        IntStream.range(0, 8)
            .mapToObj(
                _ ->
                    CompletableFuture.supplyAsync(
                        () -> relay.relayHeader("/callee/ticket", "Unused", "1"),
                        Thread::startVirtualThread))
            .toList();
    assertThat(tickets).map(CompletableFuture::join).doesNotHaveDuplicates();
  }

  @Test
  void noticesQueryOfFilterWithHighestPrecedence() {
    for (int cents = 100; cents < 103; cents++) {
      DatabaseTest.setPrice(cents);
      for (int index = 0; index < 3; index++) {
        assertThat(getBody(front, "/relay?path=/callee/first-filter")).isEqualTo("" + cents);
      }
    }
  }
}
