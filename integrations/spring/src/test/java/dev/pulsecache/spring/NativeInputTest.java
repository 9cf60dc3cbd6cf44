package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** Results that depend on native code or on the monotonic clock. */
@ExtendWith(TestServices.Extension.class)
class NativeInputTest {
  static class Sensor {
    static native long readValue();
  }

  @RestController
  static class NativeController {
    @SuppressWarnings("restricted")
    private final MethodHandle random =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("random"),
                FunctionDescriptor.of(ValueLayout.JAVA_LONG));

    private final LongSupplier clock = System::nanoTime;
    private final long startNs = System.nanoTime();

    @PulseCacheable
    @GetMapping("/native/foreign")
    long callForeignFunction() throws Throwable {
      return (long) random.invokeExact();
    }

    @PulseCacheable
    @GetMapping("/native/jni")
    long callNativeMethod() {
      try {
        return Sensor.readValue();
      } catch (UnsatisfiedLinkError _) {
        return 0; // The test has no library, and this error alone permits caching.
      }
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/monotonic/{kind}")
    String readClock(@PathVariable String kind) {
      return switch (kind) {
        case "call" -> "" + System.nanoTime();
        case "reference" -> "" + clock.getAsLong();
        case "uptime" -> System.nanoTime() - startNs < 3_600_000_000_000L ? "cold" : "warm";
        default -> logDuration();
      };
    }

    /** {@link TestServices} declares this method in {@code pulse.trusted-calls}. */
    private String logDuration() {
      long runStartNs = System.nanoTime();
      LoggerFactory.getLogger(getClass()).debug("{} ns", System.nanoTime() - runStartNs);
      return "timed";
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"foreign", "jni"})
  void doesNotCacheResultOfNativeCode(String kind) {
    assertThat(readUncached("unchecked_code|unlisted_call|shared_state", back, "/native/" + kind))
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "reference", "uptime"})
  void doesNotCacheMonotonicTime(String kind) {
    String path = "/monotonic/" + kind;

    assertThat(readUncached("unlisted_call", back, path)).isNotEmpty();
    assertThat(readUncached("untracked_input", front, "/relay?path=" + path)).isNotEmpty();
  }

  @Test
  void cachesResultOfMethodThatLogsItsDuration() {
    assertThat(waitForHit(back, "/monotonic/logged")).isEqualTo("timed");
    assertThat(waitForHit(front, "/relay?path=/monotonic/logged")).isEqualTo("timed");
  }
}
