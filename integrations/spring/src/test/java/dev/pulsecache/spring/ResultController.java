package dev.pulsecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.api.PulseConstant;
import jakarta.validation.constraints.Max;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.springframework.core.MethodParameter;
import org.springframework.http.HttpStatus;
import org.springframework.http.MediaType;
import org.springframework.http.ResponseEntity;
import org.springframework.http.converter.HttpMessageConverter;
import org.springframework.http.server.ServerHttpRequest;
import org.springframework.http.server.ServerHttpResponse;
import org.springframework.security.access.prepost.PostAuthorize;
import org.springframework.validation.annotation.Validated;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.bind.annotation.RestControllerAdvice;
import org.springframework.web.server.ResponseStatusException;
import org.springframework.web.servlet.ModelAndView;
import org.springframework.web.servlet.View;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyAdvice;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;
import reactor.core.publisher.Mono;

/** Takes and returns values that a round trip through JSON would change. */
@Validated
@RestController
class ResultController {
  @PulseConstant static final AtomicInteger runCount = new AtomicInteger();

  record Echo(List<Integer> ids, OffsetDateTime time) {}

  record Document(String owner) {}

  @PulseCacheable
  @GetMapping("/arguments")
  String formatArguments(
      @RequestParam Set<String> names, @RequestParam Number number, @RequestParam Timestamp time) {
    return names + " " + number + " " + time;
  }

  @PulseCacheable
  @GetMapping("/echo")
  List<Echo> echoArguments(Echo echo) {
    return List.of(echo);
  }

  @PulseCacheable
  @GetMapping("/decimal")
  Map<String, Object> getDecimal() {
    return Map.of("price", new BigDecimal("1.10"));
  }

  @PulseCacheable
  @ResponseStatus(HttpStatus.GONE)
  @GetMapping("/primitive")
  int getPrimitive() {
    return 7;
  }

  @PulseCacheable
  @GetMapping("/conflict")
  String throwConflict() {
    throw new ResponseStatusException(HttpStatus.CONFLICT);
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping("/response")
  ResponseEntity<Integer> createResponse(
      @RequestParam @Max(599) int status, @RequestParam String name, @RequestParam String value) {
    return ResponseEntity.status(status).header(name, value).body(runCount.incrementAndGet());
  }

  @PulseCacheable
  @GetMapping("/shadow-time")
  long readTimeOfDay() {
    PulseCache.expireAt(Instant.now().plusSeconds(3600));
    return System.nanoTime();
  }

  /** A failed audit is shared with other instances, so no other test may use this method. */
  @PulseCacheable
  @GetMapping("/shadow-runs")
  int countShadowRuns() {
    return runCount.incrementAndGet();
  }

  @PulseCacheable
  @GetMapping("/slow")
  int runSlowly() throws InterruptedException {
    Thread.sleep(200);
    return runCount.incrementAndGet();
  }

  @PulseCacheable
  @GetMapping("/deferred")
  Object getDeferredResult(@RequestParam String kind) {
    View view = (_, _, response) -> response.getWriter().write("body");
    return switch (kind) {
      case "view" -> new ModelAndView(view);
      case "stream" -> (StreamingResponseBody) output -> output.write("body".getBytes(UTF_8));
      default -> Mono.just("body");
    };
  }

  @GetMapping("/failing/{kind}")
  Mono<String> failRequest(@PathVariable String kind) {
    return switch (kind) {
      case "thrown" -> throw new IllegalStateException("injected");
      case "deferred" -> Mono.error(new IllegalStateException("injected"));
      default -> Mono.error(new ResponseStatusException(HttpStatus.BAD_GATEWAY));
    };
  }

  @GetMapping("/delayed")
  String respondAfterDelay(@RequestParam long delayMs) throws InterruptedException {
    Thread.sleep(delayMs);
    return "delayed";
  }

  @GetMapping("/unannotated")
  String getRunCount() {
    return "run " + runCount.incrementAndGet();
  }

  @PulseCacheable
  @PostAuthorize("returnObject.owner() == authentication.name")
  @GetMapping("/document")
  Document getDocument() {
    return new Document("ada");
  }

  @RestController
  static class Enveloped {
    @PulseCacheable
    @GetMapping("/enveloped/record")
    ResponseEntity<Document> getRecord() {
      return ResponseEntity.ok().header("Cache-Control", "max-age=600").body(new Document("ada"));
    }

    @PulseCacheable
    @GetMapping("/enveloped/decimal")
    Map<String, Object> getDecimal() {
      return Map.of("price", new BigDecimal("1.10"));
    }
  }

  /** Numbers each response, as an envelope with a request id does. */
  @RestControllerAdvice(assignableTypes = Enveloped.class)
  static class Envelope implements ResponseBodyAdvice<Object> {
    @Override
    public boolean supports(MethodParameter type, Class<? extends HttpMessageConverter<?>> writer) {
      return true;
    }

    @Override
    public Object beforeBodyWrite(
        Object body,
        MethodParameter type,
        MediaType contentType,
        Class<? extends HttpMessageConverter<?>> writer,
        ServerHttpRequest request,
        ServerHttpResponse response) {
      return List.of(body, runCount.incrementAndGet());
    }
  }
}
