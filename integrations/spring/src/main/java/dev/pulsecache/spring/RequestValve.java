package dev.pulsecache.spring;

import jakarta.servlet.ServletException;
import java.io.IOException;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.Response;
import org.apache.catalina.valves.ValveBase;
import org.springframework.boot.tomcat.ConfigurableTomcatWebServerFactory;
import org.springframework.boot.web.server.WebServerFactoryCustomizer;
import org.springframework.core.Ordered;
import org.springframework.core.annotation.Order;

/** Attributes the thread-locals that Tomcat's other valves set to the request. */
final class RequestValve extends ValveBase {
  @Order(Ordered.HIGHEST_PRECEDENCE)
  static final class Installer
      implements WebServerFactoryCustomizer<ConfigurableTomcatWebServerFactory> {
    @Override
    public void customize(ConfigurableTomcatWebServerFactory factory) {
      factory.addEngineValves(new RequestValve());
    }
  }

  private RequestValve() {
    super(/* asyncSupported= */ true);
  }

  @Override
  public void invoke(Request request, Response response) throws IOException, ServletException {
    ThreadState.startRequest(/* isInValve= */ true);
    try {
      getNext().invoke(request, response);
    } finally {
      ThreadState.finishRequest();
    }
  }
}
