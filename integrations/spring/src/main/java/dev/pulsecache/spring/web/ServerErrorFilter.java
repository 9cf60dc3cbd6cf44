package dev.pulsecache.spring.web;

import dev.pulsecache.bridge.Messages;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.sidecar.api.HttpService;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.springframework.web.filter.OncePerRequestFilter;

/** Counts the application's 5xx responses, to clients and to other services, for the dashboard. */
public final class ServerErrorFilter extends OncePerRequestFilter {
  private final ServiceNode node;
  private final HttpService service;

  public ServerErrorFilter(ServiceNode node, HttpService service) {
    this.node = node;
    this.service = service;
  }

  @Override
  protected void doFilterInternal(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws ServletException, IOException {
    // The container answers an exception with this status.
    int statusCode = HttpServletResponse.SC_INTERNAL_SERVER_ERROR;
    try {
      chain.doFilter(request, response);
      statusCode = response.getStatus();
    } finally {
      if (!request.isAsyncStarted()) {
        recordStatus(request.getMethod(), statusCode);
      }
    }
  }

  /** An asynchronous request has its status only in its last dispatch. */
  @Override
  protected boolean shouldNotFilterAsyncDispatch() {
    return false;
  }

  private void recordStatus(String method, int statusCode) {
    node.recordApplicationStatus(
        (Messages.isRead(method) ? service.readEndpoint() : service.writeEndpoint()).getName(),
        statusCode);
  }
}
