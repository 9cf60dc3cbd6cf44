package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.isHit;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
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
    private final Counter orders;
    private final Timer timer;
    private final Timer.Sample uptime = Timer.start();

    UntrackedController(MeterRegistry meters) {
      orders = meters.counter("untracked.orders");
      timer = meters.timer("untracked.uptime");
    }

    void addOrder() {
      orders.increment();
    }

    @PulseCacheable
    @GetMapping("/untracked/library-state")
    double readLibraryState() {
      return orders.count();
    }

    @PulseCacheable
    @GetMapping("/untracked/library-clock")
    long readLibraryClock() {
      return uptime.stop(timer);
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
    readRepeatedly("/untracked/library-state");

    back.getBean(UntrackedController.class).addOrder();

    assertThat(getBody(back, "/untracked/library-state")).isEqualTo("1.0");
  }

  @Test
  @ExpectedToFail(
      value = "a result that depends on a clock that a framework reads is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheClockOfFramework() {
    assertThat(readRepeatedly("/untracked/library-clock"))
        .isNotEqualTo(getBody(back, "/untracked/library-clock"));
  }

  @Test
  @ExpectedToFail(
      value = "a run that saw an array element change and change back is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheRunThatSawUndoneArrayWrite() {
    assertThat(SharedContentTest.readAfterReload("array")).isEqualTo("10");
  }
}
