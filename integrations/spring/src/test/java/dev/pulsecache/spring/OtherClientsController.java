package dev.pulsecache.spring;

import org.jspecify.annotations.Nullable;
import org.springframework.boot.restclient.RestTemplateBuilder;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;

/** Makes calls with clients that do not come from the injected {@link RestClient.Builder}. */
@RestController
@SuppressWarnings("removal") // Applications still use RestTemplate.
class OtherClientsController {
  private final RestTemplate builtTemplate;
  private final RestTemplate templateBean;
  private final RestClient clientBean;

  static class Clients {
    @Bean
    RestTemplate templateBean() {
      return new RestTemplate();
    }

    @Bean
    RestClient clientBean() {
      return RestClient.create();
    }
  }

  OtherClientsController(
      RestTemplateBuilder builder, RestTemplate templateBean, RestClient clientBean) {
    this.builtTemplate = builder.build();
    this.templateBean = templateBean;
    this.clientBean = clientBean;
  }

  @PulseCacheable
  @GetMapping("/call/{client}")
  @Nullable String callWithClient(@PathVariable String client, @RequestParam String url) {
    return switch (client) {
      case "built-template" -> builtTemplate.getForObject(url, String.class);
      case "template-bean" -> templateBean.getForObject(url, String.class);
      default -> clientBean.get().uri(url).retrieve().body(String.class);
    };
  }
}
