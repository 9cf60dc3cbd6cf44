package dev.pulsecache.spring;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.restclient.RestClientCustomizer;
import org.springframework.boot.restclient.RestTemplateCustomizer;
import org.springframework.http.HttpRequest;
import org.springframework.http.client.ClientHttpRequestExecution;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.ClientHttpResponse;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;

/**
 * Makes a result uncacheable if one of its HTTP calls was not answered over a link. It intercepts
 * every client that comes from an injected builder or is a bean, whatever its request factory.
 */
@SuppressWarnings("removal") // Applications still use RestTemplate.
record ExternalCallDetector(ObjectProvider<EmbeddedNode> node)
    implements RestClientCustomizer, RestTemplateCustomizer, BeanPostProcessor {
  @Override
  public void customize(RestClient.Builder builder) {
    builder.requestInterceptors(this::addInterceptor);
  }

  @Override
  public void customize(RestTemplate template) {
    List<ClientHttpRequestInterceptor> interceptors = new ArrayList<>(template.getInterceptors());
    addInterceptor(interceptors);
    template.setInterceptors(interceptors);
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (bean instanceof RestTemplate template) {
      customize(template);
    }
    return bean instanceof RestClient client
        ? client.mutate().apply(this::customize).build()
        : bean;
  }

  private void addInterceptor(List<ClientHttpRequestInterceptor> interceptors) {
    var interceptor = new Interceptor(node);
    if (!interceptors.contains(interceptor)) {
      interceptors.add(interceptor);
    }
  }

  /**
   * Not a bean, so that it does not make the injection of an application's interceptor ambiguous.
   */
  private record Interceptor(ObjectProvider<EmbeddedNode> node)
      implements ClientHttpRequestInterceptor {
    @Override
    public ClientHttpResponse intercept(
        HttpRequest request, byte[] body, ClientHttpRequestExecution execution) throws IOException {
      TrackingScope scope = InputMonitor.attributeOperation();
      ClientHttpResponse response = null;
      try {
        response = execution.execute(request, body);
        return response;
      } finally {
        if (!(response instanceof LinkRequest.Response) && scope.findContext() != null) {
          node.getObject().monitor.markUncacheable(scope, InputMonitor.Reason.EXTERNAL_CALL);
        }
      }
    }
  }
}
