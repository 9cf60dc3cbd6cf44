package dev.pulsecache.spring.web;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.spring.tracking.ThreadState;
import dev.pulsecache.spring.tracking.TrackingScope;
import jakarta.servlet.ServletException;
import java.io.IOException;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.Response;
import org.apache.catalina.valves.ValveBase;
import org.springframework.boot.tomcat.ConfigurableTomcatWebServerFactory;
import org.springframework.boot.web.server.WebServerFactoryCustomizer;
import org.springframework.core.Ordered;
import org.springframework.core.annotation.Order;
import org.springframework.util.function.SingletonSupplier;

/** Attributes the thread-locals and the I/O of Tomcat's other valves to the request. */
public final class RequestValve extends ValveBase {
  @Order(Ordered.HIGHEST_PRECEDENCE)
  public record Installer(SingletonSupplier<LinkServer> server)
      implements WebServerFactoryCustomizer<ConfigurableTomcatWebServerFactory> {
    @Override
    public void customize(ConfigurableTomcatWebServerFactory factory) {
      factory.addEngineValves(new RequestValve(server));
    }
  }

  private final SingletonSupplier<LinkServer> server;

  private RequestValve(SingletonSupplier<LinkServer> server) {
    super(/* asyncSupported= */ true);
    this.server = server;
  }

  @Override
  public void invoke(Request request, Response response) throws IOException, ServletException {
    ThreadState.startRequest(/* isInValve= */ true);
    try {
      String token = request.getHeader(ApplicationBridge.CONTEXT_HEADER);
      TrackingScope scope = token == null ? null : server.obtain().findScope(token);
      if (scope != null) {
        requireNonNull(ThreadState.find()).startScope(scope);
      }
      getNext().invoke(request, response);
    } finally {
      ThreadState.finishRequest();
    }
  }
}
