package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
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
    private final Map<Object, String> tenantsByThread = new ConcurrentHashMap<>();

    private static Object getThreadKey(String kind) {
      Supplier<Thread> unobservedGetter = Thread::currentThread;
      Thread thread = kind.equals("unobserved") ? unobservedGetter.get() : Thread.currentThread();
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

    @PulseCacheable
    @GetMapping("/thread-key/{kind}")
    String getTenant(@PathVariable String kind) {
      return tenantsByThread.getOrDefault(getThreadKey(kind), "none");
    }

    @PulseCacheable
    String getThreadName() {
      return Thread.currentThread().getName().toUpperCase(Locale.ROOT);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"thread", "id", "derived-id", "name", "derived-name", "hash-code"})
  void separatesThreads(String kind) throws Exception {
    assertSeparateThreads(kind);
  }

  static void assertSeparateThreads(String kind) throws Exception {
    ThreadKeyController controller = back.getBean(ThreadKeyController.class);
    waitForHit(back, "/decimal");
    try (var _ = controller.bindTenant(kind, "a")) {
      for (int index = 0; index < 4; index++) {
        assertThat(controller.getTenant(kind)).isEqualTo("a");
        assertThat(
                CompletableFuture.supplyAsync(
                        () -> controller.getTenant(kind), Thread::startVirtualThread)
                    .join())
            .isEqualTo("none");
      }
    }
  }

  @Test
  void separatesRenamedThreads() {
    ThreadKeyController controller = back.getBean(ThreadKeyController.class);
    waitForHit(back, "/decimal");
    for (String tenant : List.of("a", "a", "a", "b")) {
      Supplier<String> task =
          () -> {
            Thread.currentThread().setName(tenant);
            return controller.getThreadName();
          };

      assertThat(CompletableFuture.supplyAsync(task, Thread::startVirtualThread).join())
          .isEqualToIgnoringCase(tenant);
    }
  }

  @Test
  void cachesForThreadsThatAreInNoSharedState() {
    assertThat(waitForHit(back, "/thread-key/name")).isEqualTo("none");
  }
}
