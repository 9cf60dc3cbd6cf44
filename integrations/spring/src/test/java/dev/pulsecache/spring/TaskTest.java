package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.getCacheStatus;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pulsecache.api.PulseConstant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import kotlin.coroutines.EmptyCoroutineContext;
import kotlinx.coroutines.BuildersKt;
import kotlinx.coroutines.Dispatchers;
import kotlinx.coroutines.ExecutorsKt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** A result is saved only if its own tasks produced all of it, in time. */
@ExtendWith(TestServices.Extension.class)
class TaskTest {
  /** Runs two tasks on the thread that the first one's submitter starts. */
  private static final class PairingExecutor implements Executor {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Semaphore taskCount = new Semaphore(0);

    @Override
    public synchronized void execute(Runnable task) {
      if (tasks.isEmpty()) {
        Thread.startVirtualThread(
            () -> {
              taskCount.acquireUninterruptibly(2);
              Runnable first = tasks.remove();
              tasks.remove().run();
              first.run();
            });
      }
      tasks.add(task);
      taskCount.release();
    }
  }

  @RestController
  static class TaskController {
    @PulseConstant private final Executor pairingExecutor = new PairingExecutor();
    private final Map<Integer, String> cacheView =
        Caffeine.newBuilder().maximumSize(1).<Integer, String>build().asMap();
    private final PriceController prices;

    @PulseConstant
    private final AtomicReference<CompletableFuture<String>> sharedFuture = new AtomicReference<>();

    TaskController(PriceController prices) {
      this.prices = prices;
    }

    void setPrice(String cents) {
      sharedFuture.set(CompletableFuture.completedFuture(cents));
      cacheView.put(1, cents);
    }

    @PulseCacheable
    @GetMapping("/task/paired/{handoff}/{id}")
    String readOnPairingExecutor(@PathVariable String handoff, @PathVariable int id) {
      CompletableFuture.runAsync(() -> {}).join();
      if (handoff.equals("future")) {
        return CompletableFuture.supplyAsync(prices::getPrice, pairingExecutor).join();
      }
      var price = new AtomicReference<String>();
      var completion = new Semaphore(0);
      pairingExecutor.execute(
          () -> {
            price.set(prices.getPrice());
            completion.release();
          });
      completion.acquireUninterruptibly();
      return price.get();
    }

    @PulseCacheable
    @GetMapping("/task/shared/{kind}")
    String readSharedState(@PathVariable String kind) {
      CompletableFuture<String> own = CompletableFuture.supplyAsync(() -> "");
      return own.join()
          + switch (kind) {
            case "joined" -> sharedFuture.get().join();
            case "combined" -> own.thenCombine(sharedFuture.get(), String::concat).join();
            default -> cacheView.get(1);
          };
    }

    @PulseCacheable
    @GetMapping("/task/scheduler/{kind}")
    String readOnUnknownScheduler(@PathVariable String kind) {
      if (kind.equals("unpark")) {
        LockSupport.unpark(Thread.ofPlatform().unstarted(() -> {}));
        return prices.getPrice();
      }
      // Polling stands for a task that ends before its submitter starts to wait.
      var price = new AtomicReference<String>();
      var dispatcher = kind.equals("kotlin-io") ? Dispatchers.getIO() : Dispatchers.getDefault();
      dispatcher.dispatch(EmptyCoroutineContext.INSTANCE, () -> price.set("100"));
      while (price.get() == null) {
        Thread.onSpinWait();
      }
      return price.get();
    }

    @PulseCacheable
    @GetMapping("/task/coroutine")
    String readInCoroutine() throws InterruptedException {
      return BuildersKt.runBlocking(
          ExecutorsKt.from(ForkJoinPool.commonPool()), (_, _) -> prices.getPrice());
    }

    /** The task ends before the method does, so only the timeout reveals the fallback. */
    @PulseCacheable
    @GetMapping("/task/timeout/{kind}")
    boolean awaitTask(@PathVariable String kind) throws InterruptedException {
      var permit = new Semaphore(0);
      try (var executor = Executors.newFixedThreadPool(1)) {
        var task = CompletableFuture.runAsync(permit::acquireUninterruptibly, executor);

        boolean isAvailable =
            switch (kind) {
              case "or-timeout" ->
                  task.orTimeout(20, TimeUnit.MILLISECONDS)
                      .handle((_, failure) -> failure == null)
                      .join();
              case "termination" -> executor.awaitTermination(20, TimeUnit.MILLISECONDS);
              default -> {
                synchronized (permit) {
                  TimeUnit.MILLISECONDS.timedWait(permit, 20);
                }
                yield false;
              }
            };
        permit.release();
        return isAvailable;
      }
    }
  }

  private static List<String> readPair(String handoff) {
    return Stream.of(1, 2)
        .map(
            id ->
                CompletableFuture.supplyAsync(
                    () -> getCacheStatus(sendGet(back, "/task/paired/" + handoff + "/" + id)),
                    Thread::startVirtualThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  @BeforeEach
  void resetPrice() {
    DatabaseTest.setPrice(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"future", "semaphore"})
  void doesNotSaveResultWhoseTaskRanForAnotherRequest(String handoff) {
    waitForHit(back, "/price/common-pool");
    assertThat(readPair(handoff)).anyMatch(status -> status.endsWith("detail=other_thread"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"kotlin-io", "kotlin-default", "unpark"})
  void doesNotCacheResultOfUnknownScheduler(String kind) {
    assertThat(readUncached("other_thread", back, "/task/scheduler/" + kind)).isEqualTo("100");
  }

  @ParameterizedTest
  @ValueSource(strings = {"joined", "combined", "cache-view"})
  void doesNotCacheValueOfAnotherRequest(String kind) {
    for (String cents : List.of("1", "1", "1", "1", "2")) {
      back.getBean(TaskController.class).setPrice(cents);
      assertThat(getBody(back, "/task/shared/" + kind)).isEqualTo(cents);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"or-timeout", "termination", "monitor"})
  void doesNotCacheFallbackAfterTimeout(String kind) {
    for (int index = 0; index < 5; index++) {
      ResponseEntity<String> response = sendGet(back, "/task/timeout/" + kind);
      assertThat(response.getBody()).isEqualTo("false");
      assertThat(getCacheStatus(response)).contains("detail=");
    }
  }
}
