package dev.pulsecache.spring.web;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.spring.tracking.ThreadState;
import dev.pulsecache.spring.tracking.TrackingScope;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletRequestEvent;
import jakarta.servlet.ServletRequestListener;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;

/** Sets the {@link ThreadState} of each request thread. */
public record ScopeFilter(LinkServer server) implements Filter {
  /** Runs before every filter, any of which may set a thread-local. */
  public static final class RequestListener implements ServletRequestListener {
    @Override
    public void requestInitialized(ServletRequestEvent event) {
      ThreadState.startRequest(/* isInValve= */ false);
    }

    @Override
    public void requestDestroyed(ServletRequestEvent event) {
      ThreadState.finishRequest();
    }
  }

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    var httpRequest = (HttpServletRequest) request;
    String token = httpRequest.getHeader(ApplicationBridge.CONTEXT_HEADER);
    // Any client can send the header, so only a token of this instance identifies a service's call.
    boolean isForwarded = token != null && server.hasOwnPrefix(token);
    TrackingScope readScope = token == null ? null : server.findScope(token);
    if (token != null && isForwarded && !server.isActiveToken(token)) {
      // The call has timed out. It must not continue as the request of a loopback client.
      ((HttpServletResponse) response).setStatus(HttpServletResponse.SC_GONE);
      return;
    }
    TrackingScope scope = readScope == null ? new TrackingScope() : readScope;
    try {
      ThreadState.callInScope(
          scope,
          () -> {
            runChain(
                chain,
                isForwarded
                    ? new ForwardedRequest(httpRequest, scope, server.credentials)
                    : request,
                response);
            return null;
          });
    } catch (IOException | ServletException | RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new ServletException(e);
    } finally {
      if (readScope == null) {
        scope.close();
      }
    }
  }

  private static void runChain(FilterChain chain, ServletRequest request, ServletResponse response)
      throws IOException, ServletException {
    ThreadState thread = requireNonNull(ThreadState.find());
    thread.isInFilterChain = true;
    thread.forwardedRequest = request instanceof ForwardedRequest forwarded ? forwarded : null;
    try {
      chain.doFilter(request, response);
    } finally {
      thread.isInFilterChain = false;
      thread.forwardedRequest = null;
      thread.discardPendingResult();
    }
  }
}
