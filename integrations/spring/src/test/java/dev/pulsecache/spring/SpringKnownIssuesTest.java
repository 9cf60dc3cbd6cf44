package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.isHit;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

@ExtendWith(TestServices.Extension.class)
class SpringKnownIssuesTest {
  private static final Map<String, String> SETTINGS =
      new ConcurrentHashMap<>(Map.of("banner", "old"));

  @RestController
  static class UntrackedController {
    @PulseCacheable
    @GetMapping("/untracked/map")
    String readMap() {
      return SETTINGS.get("banner");
    }

    @PulseCacheable
    @GetMapping("/untracked/monotonic-clock")
    long readMonotonicClock() {
      return System.nanoTime();
    }

    @PulseCacheable
    @GetMapping("/untracked/native")
    @SuppressWarnings("restricted")
    long callNativeFunction() throws Throwable {
      Linker linker = Linker.nativeLinker();
      return (long)
          linker
              .downcallHandle(
                  linker.defaultLookup().findOrThrow("random"),
                  FunctionDescriptor.of(ValueLayout.JAVA_LONG))
              .invokeExact();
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
      value = "a result survives a change of shared memory that it read",
      withExceptions = AssertionError.class)
  void noticesChangeOfSharedMap() {
    readRepeatedly("/untracked/map");
    SETTINGS.put("banner", "new");
    assertThat(getBody(back, "/untracked/map")).isEqualTo("new");
  }

  @Test
  @ExpectedToFail(
      value = "a result that depends on System.nanoTime() is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheMonotonicTime() {
    assertThat(readRepeatedly("/untracked/monotonic-clock"))
        .isNotEqualTo(getBody(back, "/untracked/monotonic-clock"));
  }

  @Test
  @ExpectedToFail(
      value = "a result that depends on native code is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheResultOfNativeFunction() {
    assertThat(readRepeatedly("/untracked/native"))
        .isNotEqualTo(getBody(back, "/untracked/native"));
  }
}
