package dev.pulsecache.spring.web;

import dev.pulsecache.config.HeapShare;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.springframework.http.HttpHeaders;
import org.springframework.http.MediaType;

/**
 * Refuses a request before it runs if too many are in progress. With virtual threads no thread pool
 * bounds their number, so those that wait for a lock, a connection or the store would fill the
 * heap.
 */
public final class ConcurrencyLimitFilter implements Filter {
  /** Tomcat's buffers and a virtual thread's stack. See journal/spring-cost.md. */
  private static final int BYTES_PER_REQUEST = 128 << 10;

  /** Exceeds the size of Tomcat's default thread pool. */
  private static final int MIN_DEFAULT_LIMIT = 256;

  public static final int DEFAULT_LIMIT =
      Math.clamp(
          HeapShare.SERVLET_REQUESTS.getBytes() / BYTES_PER_REQUEST,
          MIN_DEFAULT_LIMIT,
          Integer.MAX_VALUE);

  private final Semaphore permits;
  private final String problem;

  public ConcurrencyLimitFilter(int limit) {
    permits = new Semaphore(limit);
    problem =
        """
        {"status": 503, "detail": "pulse.max-concurrent-requests is %d, and that many are in progress"}
        """
            .formatted(limit);
  }

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    if (!permits.tryAcquire()) {
      refuseRequest((HttpServletResponse) response);
      return;
    }
    try {
      chain.doFilter(request, response);
    } finally {
      permits.release();
    }
  }

  private void refuseRequest(HttpServletResponse response) throws IOException {
    response.setStatus(HttpServletResponse.SC_SERVICE_UNAVAILABLE);
    response.setHeader(HttpHeaders.RETRY_AFTER, "1");
    response.setContentType(MediaType.APPLICATION_PROBLEM_JSON_VALUE);
    response.getWriter().write(problem);
  }
}
