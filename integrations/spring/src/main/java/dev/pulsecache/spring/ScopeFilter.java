package dev.pulsecache.spring;

import dev.pulsecache.bridge.ApplicationBridge;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.io.IOException;

/** Binds the {@link TrackingScope} of each request thread. It never answers a request itself. */
record ScopeFilter(LinkServer server) implements Filter {
  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    var httpRequest = (HttpServletRequest) request;
    String token = httpRequest.getHeader(ApplicationBridge.CONTEXT_HEADER);
    TrackingScope scope = token == null ? TrackingScope.DETACHED : server.getScope(token);
    try {
      ScopedValue.where(TrackingScope.CURRENT, scope)
          .call(
              () -> {
                chain.doFilter(
                    token == null ? request : new ForwardedRequest(httpRequest), response);
                return null;
              });
    } catch (IOException | ServletException | RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new ServletException(e);
    }
  }

  /** Keeps a request from another host from matching an access rule for loopback clients. */
  private static final class ForwardedRequest extends HttpServletRequestWrapper {
    ForwardedRequest(HttpServletRequest request) {
      super(request);
    }

    @Override
    public String getRemoteAddr() {
      return "0.0.0.0";
    }

    @Override
    public String getRemoteHost() {
      return getRemoteAddr();
    }
  }
}
