package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.isHit;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Clock;
import jakarta.servlet.ServletContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

@ExtendWith(TestServices.Extension.class)
class SpringKnownIssuesTest {
  @RestController
  static class UntrackedController {
    private final ServletContext servletContext;

    UntrackedController(ServletContext servletContext) {
      this.servletContext = servletContext;
    }

    @PulseCacheable
    @GetMapping("/untracked/library-state")
    String readLibraryState() {
      return (String) servletContext.getAttribute("banner");
    }

    @PulseCacheable
    @GetMapping("/untracked/library-clock")
    long readLibraryClock() {
      return Clock.SYSTEM.monotonicTime();
    }
  }

  /** Returns a later hit, or the result of a run if the method has none. */
  private static String readRepeatedly(String target) {
    waitForHit(back, "/decimal");
    ResponseEntity<String> response = sendGet(back, target);
    for (int index = 0; index < 20 && !isHit(response); index++) {
      response = sendGet(back, target);
    }
    return response.getBody();
  }

  @Test
  @ExpectedToFail(
      value = "a result survives a change inside an object of a library",
      withExceptions = AssertionError.class)
  void noticesChangeInsideLibraryObject() {
    ServletContext servletContext = back.getBean(ServletContext.class);
    servletContext.setAttribute("banner", "old");
    readRepeatedly("/untracked/library-state");

    servletContext.setAttribute("banner", "new");

    assertThat(getBody(back, "/untracked/library-state")).isEqualTo("new");
  }

  @Test
  @ExpectedToFail(
      value = "a result that depends on a clock that a framework reads is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheClockOfFramework() {
    assertThat(readRepeatedly("/untracked/library-clock"))
        .isNotEqualTo(getBody(back, "/untracked/library-clock"));
  }
}
