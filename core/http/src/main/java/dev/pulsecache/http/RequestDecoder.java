package dev.pulsecache.http;

import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.transport.PreemptibleTask;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the requests of one endpoint. That runs the application's constructors and codecs on a
 * client's input, so it may take any time. It borrows the event loop's thread as a handler does.
 * While such a run overruns, and for large bodies, it uses a few threads of this endpoint instead,
 * so that input that never finishes stops only this endpoint. Equal inputs take turns there, so a
 * client's retries hold no further thread. Thread-safe.
 */
final class RequestDecoder {
  /** A larger request body would take milliseconds to decode. */
  static final int MAX_INLINE_BODY_BYTES = 64 << 10;

  private static final int MAX_WORKER_COUNT = 4;

  /** Has each input that is being decoded outside the loop, and the equal ones that wait for it. */
  private final Map<Input, Queue<Task>> waitingTasksByInput = new ConcurrentHashMap<>();

  private final AtomicInteger preemptedCount = new AtomicInteger();
  private final ThreadPoolExecutor workers;

  RequestDecoder(String endpointName) {
    workers =
        new ThreadPoolExecutor(
            MAX_WORKER_COUNT,
            MAX_WORKER_COUNT,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("pulse-decode-" + endpointName).daemon().factory());
    workers.allowCoreThreadTimeOut(true);
  }

  /**
   * Passes the result of {@code decoder} to {@code onDecoded}. An exception of either, or a problem
   * after {@code timeout}, goes to {@code onFailure}. Call it on the exchange's loop, where both
   * listeners run too.
   */
  void decodeRequest(
      HttpExchange exchange,
      Duration timeout,
      Supplier<CallKey> decoder,
      Consumer<CallKey> onDecoded,
      Consumer<Throwable> onFailure) {
    exchange
        .getLoop()
        .executePreemptibly(new Task(exchange, timeout, decoder, onDecoded, onFailure));
  }

  /** Runs the tasks that wait for {@code input}, whose turn the calling thread has. */
  private void runWaitingTasks(Input input) {
    Queue<Task> tasks;
    while ((tasks =
            waitingTasksByInput.computeIfPresent(input, (_, all) -> all.isEmpty() ? null : all))
        != null) {
      Task task = tasks.poll();
      if (task != null) {
        task.run();
      }
    }
  }

  /** The hash of the body is computed once. */
  private record Input(int bodyHash, String uri, ByteBuffer body) {
    @Override
    public int hashCode() {
      return 31 * bodyHash + uri.hashCode();
    }
  }

  private final class Task implements PreemptibleTask, Runnable {
    private final HttpExchange exchange;
    private final Duration timeout;
    private final Supplier<CallKey> decoder;
    private final Consumer<CallKey> onDecoded;
    private final Consumer<Throwable> onFailure;
    private final CompletableFuture<CallKey> result = new CompletableFuture<>();

    /** Null unless this task has been given to the workers. Event loop only. */
    private @Nullable Runnable workerTask;

    /** Null unless this task has waited for an equal one. */
    private volatile @Nullable Queue<Task> waitQueue;

    Task(
        HttpExchange exchange,
        Duration timeout,
        Supplier<CallKey> decoder,
        Consumer<CallKey> onDecoded,
        Consumer<Throwable> onFailure) {
      this.exchange = exchange;
      this.timeout = timeout;
      this.decoder = decoder;
      this.onDecoded = onDecoded;
      this.onFailure = onFailure;
    }

    @Override
    public @Nullable Runnable prepareRun() {
      if (exchange.getRequestBody().length <= MAX_INLINE_BODY_BYTES && preemptedCount.get() == 0) {
        return this;
      }
      workerTask = this::runInTurn;
      awaitResult();
      try {
        workers.execute(workerTask);
      } catch (OutOfMemoryError e) {
        result.completeExceptionally(e); // The process is at its thread limit.
      }
      return null;
    }

    private Input createInput() {
      byte[] body = exchange.getRequestBody();
      return new Input(Arrays.hashCode(body), exchange.getRequest().uri(), ByteBuffer.wrap(body));
    }

    private void runInTurn() {
      Input input = createInput();
      Queue<Task> ownQueue = new ConcurrentLinkedQueue<>();
      waitingTasksByInput.compute(
          input,
          (_, tasks) -> {
            if (tasks == null) {
              return ownQueue;
            }
            tasks.add(this);
            waitQueue = tasks;
            return tasks;
          });
      if (waitQueue == null) {
        run();
        runWaitingTasks(input);
      }
    }

    @Override
    public void run() {
      try {
        result.complete(decoder.get());
      } catch (Throwable e) {
        result.completeExceptionally(e);
      }
    }

    @Override
    public void handlePreemption() {
      preemptedCount.incrementAndGet();
      var _ = result.whenComplete((_, _) -> preemptedCount.decrementAndGet());
      Input input = createInput();
      if (waitingTasksByInput.putIfAbsent(input, new ConcurrentLinkedQueue<>()) == null) {
        var _ = result.whenCompleteAsync((_, _) -> runWaitingTasks(input), workers);
      }
      awaitResult();
    }

    private void awaitResult() {
      var _ =
          exchange
              .getLoop()
              .completeOnTimeout(result.handle((_, _) -> true), false, timeout.toNanos())
              .thenAccept(
                  isDone -> {
                    if (!isDone) {
                      cancelWait();
                    }
                    exchange.runOnLoop(isDone ? this::finishRun : this::reportTimeout);
                  });
    }

    private void cancelWait() {
      workers.remove(workerTask);
      Queue<Task> tasks = waitQueue;
      if (tasks != null) {
        tasks.remove(this);
      }
    }

    private void reportTimeout() {
      onFailure.accept(
          new ProblemException(
              503, "The request was not decoded within " + timeout.toMillis() + " ms"));
    }

    @Override
    public void finishRun() {
      if (result.isCompletedExceptionally()) {
        onFailure.accept(result.exceptionNow());
        return;
      }
      try {
        onDecoded.accept(result.resultNow());
      } catch (RuntimeException e) {
        onFailure.accept(e);
      }
    }
  }
}
