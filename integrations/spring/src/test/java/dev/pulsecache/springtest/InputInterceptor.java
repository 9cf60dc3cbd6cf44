package dev.pulsecache.springtest;

import dev.pulsecache.spring.PulseCache;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.springframework.web.servlet.HandlerInterceptor;

/** Reads the input that the path names. Stack walks skip the starter's own package. */
public final class InputInterceptor implements HandlerInterceptor {
  private final AtomicInteger requestCount = new AtomicInteger();
  private int assignedCount;

  @Override
  public boolean preHandle(
      HttpServletRequest request, HttpServletResponse response, Object handler) {
    String kind = request.getRequestURI().split("/", -1)[3];
    Object input =
        switch (kind) {
          case "instant", "expiring" -> Instant.now();
          case "counter" -> requestCount.incrementAndGet();
          case "assigned" -> ++assignedCount > 0;
          case "millis" -> System.currentTimeMillis();
          case "random" -> ThreadLocalRandom.current().nextBoolean();
          case "file" -> Files.exists(Path.of("maintenance"));
          case "id", "id-header" -> UUID.randomUUID();
          default -> "none";
        };
    if (kind.equals("expiring")) {
      PulseCache.expireAt(Instant.parse("2100-01-01T00:00:00Z"));
    } else if (kind.equals("id-header")) {
      response.setHeader("Correlation-Id", input.toString());
    }
    request.setAttribute("input", input.toString());
    return true;
  }
}
