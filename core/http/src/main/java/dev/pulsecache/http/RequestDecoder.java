package dev.pulsecache.http;

import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.transport.PreemptibleTask;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
 * so that input that never finishes stops only this endpoint. Its retries take no further thread.
 * Thread-safe.
 */
final class RequestDecoder {
  /** A larger request body would take milliseconds to decode. */
  static final int MAX_INLINE_BODY_BYTES = 64 << 10;

  private static final int MAX_WORKER_COUNT = 4;

  private record Input(String uri, ByteBuffer body) {}

  /** The inputs whose decoding has timed out and still runs. Each holds a thread. */
  private final Set<Input> stuckInputs = ConcurrentHashMap.newKeySet();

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

  private final class Task implements PreemptibleTask, Runnable {
    private final HttpExchange exchange;
    private final Duration timeout;
    private final Supplier<CallKey> decoder;
    private final Consumer<CallKey> onDecoded;
    private final Consumer<Throwable> onFailure;
    private final CompletableFuture<CallKey> result = new CompletableFuture<>();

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
      if (!stuckInputs.isEmpty() && stuckInputs.contains(createInput())) {
        onFailure.accept(new ProblemException(503, "An equal request is still being decoded"));
        return null;
      }
      if (exchange.getRequestBody().length <= MAX_INLINE_BODY_BYTES && preemptedCount.get() == 0) {
        return this;
      }
      awaitResult();
      try {
        workers.execute(this);
      } catch (OutOfMemoryError e) {
        result.completeExceptionally(e); // The process is at its thread limit.
      }
      return null;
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
      awaitResult();
    }

    private void awaitResult() {
      var _ =
          exchange
              .getLoop()
              .completeOnTimeout(result.handle((_, _) -> true), false, timeout.toNanos())
              .thenAccept(
                  isDone -> {
                    if (!isDone && !workers.remove(this)) {
                      Input input = createInput();
                      stuckInputs.add(input);
                      var _ = result.whenComplete((_, _) -> stuckInputs.remove(input));
                    }
                    exchange.runOnLoop(isDone ? this::finishRun : this::reportTimeout);
                  });
    }

    private Input createInput() {
      return new Input(exchange.getRequest().uri(), ByteBuffer.wrap(exchange.getRequestBody()));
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
