package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** A read by service name follows redirects, as it does over plain HTTP. */
@ExtendWith(TestServices.Extension.class)
class RedirectTest {
  @RestController
  static class RedirectController {
    @GetMapping("/moved/{target}")
    ResponseEntity<Void> redirect(@PathVariable String target) {
      return ResponseEntity.status(302)
          .header("Location", target.equals("price") ? "http://back/price" : "price")
          .build();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"feign", "rest-client", "web-client"})
  void followsRedirectsWithinService(String kind) {
    for (int cents = 100; cents < 102; cents++) {
      DatabaseTest.setPrice(cents);

      assertThat(getBody(front, "/cluster/moved-" + kind)).isEqualTo("" + cents);
    }
  }
}
