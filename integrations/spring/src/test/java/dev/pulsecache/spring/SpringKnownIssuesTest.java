package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.annotation.RequestScope;

/** The open bugs of the starter; see docs/known-issues.md. */
@ExtendWith(TestServices.Extension.class)
class SpringKnownIssuesTest {
  @RequestScope
  static class Greeter {
    String getGreeting() {
      return "hello";
    }
  }

  @RestController
  static class IssueController {
    private final Greeter greeter;

    IssueController(Greeter greeter) {
      this.greeter = greeter;
    }

    @PulseCacheable
    @GetMapping("/known-issues/greeting")
    String greetUser() {
      return greeter.getGreeting();
    }
  }

  @Test
  @ExpectedToFail(value = "Each request creates the bean", withExceptions = AssertionError.class)
  void hitsMethodThatFirstUsesRequestScopedBean() {
    assertThat(IntStream.range(0, 10).mapToObj(_ -> sendGet(back, "/known-issues/greeting")))
        .anyMatch(Requests::isHit);
  }
}
