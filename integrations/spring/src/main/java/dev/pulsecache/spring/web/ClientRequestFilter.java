package dev.pulsecache.spring.web;

import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.runtime.PlainRequests;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Counts the requests of clients, so that the drain of a zone waits until they have stopped.
 *
 * @param probePaths the paths, with everything below them, that are polled during a drain too
 */
public record ClientRequestFilter(
    LinkServer server, PlainRequests requests, List<String> probePaths) implements Filter {
  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    // In a shutdown, the web server stops after the drain, and then awaits its own requests.
    if (server.isStopping() || !isClientRequest((HttpServletRequest) request)) {
      chain.doFilter(request, response);
      return;
    }
    requests.startRequest();
    try {
      chain.doFilter(request, response);
    } finally {
      if (request.isAsyncStarted()) {
        request.getAsyncContext().addListener(new CompletionListener(requests::finishRequest));
      } else {
        requests.finishRequest();
      }
    }
  }

  private boolean isClientRequest(HttpServletRequest request) {
    String token = request.getHeader(ApplicationBridge.CONTEXT_HEADER);
    String path = request.getServletPath();
    return (token == null || !server.hasOwnPrefix(token))
        && probePaths.stream()
            .noneMatch(probe -> path.equals(probe) || path.startsWith(probe + "/"));
  }

  /** Tomcat reports the completion twice after a timeout or a disconnect. */
  static final class CompletionListener implements AsyncListener {
    private final AtomicBoolean isComplete = new AtomicBoolean();
    private final Runnable action;

    CompletionListener(Runnable action) {
      this.action = action;
    }

    @Override
    public void onComplete(AsyncEvent event) {
      if (!isComplete.getAndSet(true)) {
        action.run();
      }
    }

    /** A further asynchronous cycle drops the listeners. */
    @Override
    public void onStartAsync(AsyncEvent event) {
      event.getAsyncContext().addListener(this);
    }

    @Override
    public void onTimeout(AsyncEvent event) {}

    @Override
    public void onError(AsyncEvent event) {}
  }
}
