package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.waitForStatus;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import jakarta.servlet.http.HttpServletResponse;
import jakarta.validation.Valid;
import java.util.List;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.http.HttpStatus;
import org.springframework.http.ResponseEntity;
import org.springframework.validation.annotation.Validated;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;

/** Nothing reacts to the value that a method returns to Spring MVC in place of a rendered hit. */
@ExtendWith(TestServices.Extension.class)
class PlaceholderTest {
  sealed interface Offer {}

  abstract static class Tariff {
    public String getName() {
      return "tea";
    }
  }

  record Product(String name) implements Offer {}

  @Validated
  @RestController
  static class PlaceholderController {
    @ModelAttribute
    void addHeader(HttpServletResponse response) {
      response.setHeader("Market", "north");
    }

    @PulseCacheable
    @GetMapping("/placeholder/text")
    String getText() {
      return "tea";
    }

    @PulseCacheable
    @GetMapping("/placeholder/missing")
    ResponseEntity<String> getMissing() {
      return ResponseEntity.status(404).body("tea");
    }

    @PulseCacheable
    @GetMapping("/placeholder/sealed")
    Offer getSealed() {
      return new Product("tea");
    }

    @PulseCacheable
    @GetMapping("/placeholder/abstract")
    Tariff getAbstract() {
      return new Tariff() {};
    }

    @PulseCacheable
    @ResponseStatus(HttpStatus.OK)
    @GetMapping("/placeholder/validated")
    List<@Valid Product> getValidated() {
      return List.of(new Product("tea"));
    }
  }

  @ParameterizedTest
  @CsvSource({"text, 200", "missing, 404", "sealed, 200", "abstract, 200", "validated, 200"})
  void hitHasTheResponseOfAMiss(String path, int statusCode) {
    ResponseEntity<String> hit = waitForStatus("hit", back, "/placeholder/" + path);
    assertThat(hit.getBody()).contains("tea");
    assertThat(hit.getStatusCode().value()).isEqualTo(statusCode);
  }
}
