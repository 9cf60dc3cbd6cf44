package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.isHit;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.core.io.ClassPathResource;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import reactor.core.publisher.Mono;

@ExtendWith(TestServices.Extension.class)
class SpringKnownIssuesTest {
  @RestController
  static class UntrackedController {
    private static final Logger logger = Logger.getLogger(UntrackedController.class.getName());

    private static final BigDecimal MINIMUM_FEE = new BigDecimal("1.5");
    private static final AtomicInteger rate = new AtomicInteger();

    private final Mono<Integer> currentRate = Mono.fromSupplier(rate::get);
    private volatile boolean isHealthy = true;

    @PulseCacheable
    @GetMapping("/untracked/callback")
    int readByCallback() {
      return currentRate.block();
    }

    @PulseCacheable
    BigDecimal getFee() {
      return MINIMUM_FEE;
    }

    @PulseCacheable
    @GetMapping("/untracked/configuration")
    boolean readLogLevel() {
      return logger.isLoggable(Level.FINEST);
    }

    @PulseCacheable
    @GetMapping("/untracked/static-state")
    String readStaticState() {
      return String.valueOf(Security.getProperty("known-issues-test"));
    }

    @PulseCacheable
    @GetMapping("/untracked/library-clock")
    String readLibraryClock() {
      return new LogRecord(Level.INFO, "").getInstant().toString();
    }

    @PulseCacheable
    @GetMapping("/untracked/resource")
    String readResource() throws IOException {
      return new ClassPathResource("known-issue.txt").getContentAsString(UTF_8);
    }

    @PulseCacheable
    @GetMapping("/untracked/assignment")
    boolean assignSameValue() {
      isHealthy = true;
      return isHealthy;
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
      value = "a result survives a change of the configuration of a verified class",
      withExceptions = AssertionError.class)
  void noticesChangedConfigurationOfFramework() {
    readRepeatedly("/untracked/configuration");

    UntrackedController.logger.setLevel(Level.ALL);

    assertThat(getBody(back, "/untracked/configuration")).isEqualTo("true");
  }

  @Test
  @ExpectedToFail(
      value = "a result survives a change of a static field of a library",
      withExceptions = AssertionError.class)
  void noticesChangedStaticStateOfLibrary() {
    readRepeatedly("/untracked/static-state");

    Security.setProperty("known-issues-test", "1");

    assertThat(getBody(back, "/untracked/static-state")).isEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "a method that assigns a shared field its current value has no hits",
      withExceptions = AssertionError.class)
  void cachesRunThatAssignsSameValue() {
    readRepeatedly("/untracked/assignment");

    assertThat(isHit(sendGet(back, "/untracked/assignment"))).isTrue();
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

  @Test
  @ExpectedToFail(
      value = "a run that saw Map.Entry.setValue change a map and change it back is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheRunThatSawUndoneEntryWrite() {
    assertThat(SharedContentTest.readAfterReload("entry")).isEqualTo("10");
  }

  @Test
  @ExpectedToFail(
      value = "a run that saw a library's object change and change back is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheRunThatSawUndoneChangeOfLibraryObject() {
    assertThat(SharedContentTest.readAfterReload("library-object")).isEqualTo("10");
  }

  @Test
  @ExpectedToFail(
      value = "a run that saw a library change a collection and change it back is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheRunThatSawUndoneWriteByLibrary() {
    assertThat(SharedContentTest.readAfterReload("library-method")).isEqualTo("10");
  }

  @Test
  @ExpectedToFail(
      value = "threads share a result if a library or a method reference gets the current thread",
      withExceptions = AssertionError.class)
  void separatesThreadsOfUnobservedCall() throws Exception {
    ThreadKeyTest.assertSeparateThreads("unobserved");
  }

  @Test
  @ExpectedToFail(
      value = "a result survives a change of state that only an unknown callback refers to",
      withExceptions = AssertionError.class)
  void noticesChangedStateOfUnknownCallback() {
    readRepeatedly("/untracked/callback");

    UntrackedController.rate.set(1);

    assertThat(getBody(back, "/untracked/callback")).isEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "a Java caller gets a copy of a constant whose class belongs to the JDK",
      withExceptions = AssertionError.class)
  void returnsConstantOfJdkClassItself() {
    waitForHit(back, "/decimal");
    for (int index = 0; index < 20; index++) {
      assertThat(back.getBean(UntrackedController.class).getFee())
          .isSameAs(UntrackedController.MINIMUM_FEE);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a result survives a change of a class path resource",
      withExceptions = AssertionError.class)
  void noticesChangedClassPathResource() throws Exception {
    Path file =
        Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI())
            .resolve("known-issue.txt");
    Files.writeString(file, "old");
    readRepeatedly("/untracked/resource");

    Files.writeString(file, "new");

    assertThat(getBody(back, "/untracked/resource")).isEqualTo("new");
  }
}
