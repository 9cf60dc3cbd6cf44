package example.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.spring.PulseCacheable;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletRequestWrapper;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.filter.ShallowEtagHeaderFilter;
import org.springframework.web.util.ContentCachingResponseWrapper;

/** Describes the requests that it gets, and has cacheable methods behind several filters. */
@EnableAutoConfiguration
@RestController
class CalleeApplication {
  static final String TRACE_ID = "0af7651916cd43dd8448eb211c80319c";

  /** These differ between two HTTP libraries too. */
  private static final Set<String> TRANSPORT_HEADERS =
      Set.of(
          "accept",
          "accept-encoding",
          "connection",
          "content-length",
          "host",
          "http2-settings",
          "transfer-encoding",
          "upgrade");

  /** Each request for {@code /blocked} adds a latch, which ends it. */
  private final BlockingQueue<CountDownLatch> blockedRequests = new LinkedBlockingQueue<>();

  BlockingQueue<CountDownLatch> getBlockedRequests() {
    return blockedRequests;
  }

  @RequestMapping("/echo")
  String describeRequest(HttpServletRequest request) throws IOException {
    Map<String, Object> headers = new TreeMap<>();
    for (String name : Collections.list(request.getHeaderNames())) {
      headers.put(name.toLowerCase(Locale.ROOT), Collections.list(request.getHeaders(name)));
    }
    headers.keySet().removeAll(TRANSPORT_HEADERS);
    headers.replace("user-agent", "present");
    headers.computeIfPresent(
        "traceparent", (_, value) -> value.toString().contains(TRACE_ID) ? "continued" : "new");
    InputStream body = request.getInputStream();
    boolean isCompressed = headers.containsKey("content-encoding");
    byte[] bytes = (isCompressed ? new GZIPInputStream(body) : body).readAllBytes();
    return "%s %s %s %d"
        .formatted(request.getMethod(), request.getQueryString(), headers, Arrays.hashCode(bytes));
  }

  @RequestMapping("/address")
  String getRemoteAddress(HttpServletRequest request) {
    return request.getRemoteAddr();
  }

  /** Returns the header that the application's request hides. */
  @GetMapping("/token")
  String getContextToken(HttpServletRequest request) {
    ServletRequest inner = request;
    while (inner instanceof ServletRequestWrapper wrapper) {
      inner = wrapper.getRequest();
    }
    return ((HttpServletRequest) inner).getHeader("Pulse-Context");
  }

  @RequestMapping("/blocked")
  String awaitRelease() throws InterruptedException {
    var latch = new CountDownLatch(1);
    blockedRequests.add(latch);
    return "released " + latch.await(2, TimeUnit.MINUTES);
  }

  @RequestMapping("/status")
  ResponseEntity<String> sendStatus(@RequestParam int code) {
    return ResponseEntity.status(code).body("status " + code);
  }

  @PostMapping("/cookies")
  ResponseEntity<String> exchangeCookies(
      @RequestHeader("Cookie") String received, @RequestBody String sent) {
    return ResponseEntity.ok().header("Set-Cookie", sent).body(received);
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping("/greeting")
  String getGreeting() {
    return "hello";
  }

  @GetMapping("/login")
  ResponseEntity<String> setCookie(@RequestParam String cookie) {
    return ResponseEntity.ok().header("Set-Cookie", cookie).body("welcome");
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping("/session")
  String getCookies(@RequestHeader(name = "Cookie", defaultValue = "none") String cookies) {
    return cookies;
  }

  @GetMapping("/moved")
  ResponseEntity<String> redirectToLogo() {
    return ResponseEntity.status(302).header("Location", "/logo").body("moved");
  }

  @GetMapping("/logo")
  ResponseEntity<String> getLogo() {
    return ResponseEntity.ok().header("Cache-Control", "max-age=60").body("logo");
  }

  @PulseCacheable
  @GetMapping("/{filter}/names")
  List<String> listNames(@RequestParam int count) {
    return IntStream.range(0, count).mapToObj(index -> "name " + index).toList();
  }

  /** Unlike that of JSON, the converter of a string sets the length. */
  @PulseCacheable
  @GetMapping("/{filter}/text")
  String getText(@RequestParam int count) {
    return "text ".repeat(count);
  }

  @Bean
  FilterRegistrationBean<Filter> etagFilter() {
    return registerFilter(new ShallowEtagHeaderFilter(), "/etag/*");
  }

  @Bean
  FilterRegistrationBean<Filter> envelopeFilter() {
    return registerFilter(new EnvelopeFilter(), "/envelope/*");
  }

  private static FilterRegistrationBean<Filter> registerFilter(Filter filter, String pattern) {
    var registration = new FilterRegistrationBean<>(filter);
    registration.addUrlPatterns(pattern);
    return registration;
  }

  /** Lengthens the body, and passes on a length that later code sets. */
  private static final class EnvelopeFilter implements Filter {
    @Override
    public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
        throws IOException, ServletException {
      var buffer =
          new ContentCachingResponseWrapper((HttpServletResponse) response) {
            @Override
            public void setContentLength(int length) {
              response.setContentLength(length);
            }
          };
      chain.doFilter(request, buffer);
      String body = new String(buffer.getContentAsByteArray(), UTF_8);
      response.getOutputStream().write(("{\"data\":" + body + "}").getBytes(UTF_8));
    }
  }
}
