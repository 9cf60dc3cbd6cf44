package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.explainLatestCall;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** Shared state may hold a tenant for each thread, in place of a thread-local. */
@ExtendWith(TestServices.Extension.class)
class ThreadKeyTest {
  @RestController
  static class ThreadKeyController {
    private static final Instant EXPIRY_TIME = Instant.parse("2100-01-01T00:00:00Z");

    private final Map<Object, String> tenantsByThread = new ConcurrentHashMap<>();

    private static Object getThreadKey(String kind) {
      Supplier<Thread> getter = Thread::currentThread;
      Thread thread = kind.equals("reference") ? getter.get() : Thread.currentThread();
      return switch (kind) {
        case "id" -> thread.threadId();
        case "derived-id" -> "thread-" + thread.threadId();
        case "name" -> thread.getName();
        case "derived-name" -> "tenant-of-" + thread.getName();
        case "hash-code" -> thread.hashCode();
        default -> thread;
      };
    }

    AutoCloseable bindTenant(String kind, String tenant) {
      tenantsByThread.put(getThreadKey(kind), tenant);
      return tenantsByThread::clear;
    }

    /** A Java call may hit only with a primitive result. The expiry must not excuse the thread. */
    @PulseCacheable
    @GetMapping("/thread-key/{kind}")
    char getTenant(@PathVariable String kind) {
      PulseCache.expireAt(EXPIRY_TIME);
      return tenantsByThread.getOrDefault(getThreadKey(kind), "-").charAt(0);
    }

    @PulseCacheable
    char getThreadInitial() {
      PulseCache.expireAt(EXPIRY_TIME);
      return Thread.currentThread().getName().charAt(0);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"thread", "id", "derived-id", "name", "derived-name", "hash-code", "reference"})
  void separatesThreads(String kind) throws Exception {
    ThreadKeyController controller = back.getBean(ThreadKeyController.class);
    waitForHit(back, "/decimal");
    try (var _ = controller.bindTenant(kind, "a")) {
      for (int index = 0; index < 4; index++) {
        assertThat(controller.getTenant(kind)).isEqualTo('a');
        assertThat(
                CompletableFuture.supplyAsync(
                        () -> controller.getTenant(kind), Thread::startVirtualThread)
                    .join())
            .isEqualTo('-');
      }
    }
    assertThat(readUncached("shared_state", back, "/thread-key/" + kind)).contains("-");
    assertThat(explainLatestCall("getTenant")).contains("tenantsByThread");
  }

  @Test
  void separatesRenamedThreads() {
    ThreadKeyController controller = back.getBean(ThreadKeyController.class);
    waitForHit(back, "/decimal");
    for (String tenant : List.of("a", "a", "a", "b")) {
      Supplier<String> task =
          () -> {
            Thread.currentThread().setName(tenant);
            return String.valueOf(controller.getThreadInitial());
          };

      assertThat(CompletableFuture.supplyAsync(task, Thread::startVirtualThread).join())
          .isEqualTo(tenant);
    }
  }
}
