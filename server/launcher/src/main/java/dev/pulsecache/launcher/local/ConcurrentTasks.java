package dev.pulsecache.launcher.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs one blocking task per input, each on a virtual thread. */
public final class ConcurrentTasks {
  /** A blocking function. */
  public interface Task<T, R> {
    R run(T input) throws IOException, InterruptedException;
  }

  private ConcurrentTasks() {}

  /**
   * Returns the results in input order. The first failure interrupts the other tasks, and is thrown
   * once they have ended.
   */
  public static <T, R> List<R> runAll(Collection<? extends T> inputs, Task<T, R> task)
      throws IOException, InterruptedException {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var completions = new ExecutorCompletionService<R>(executor);
      List<Future<R>> futures = new ArrayList<>();
      inputs.forEach(input -> futures.add(completions.submit(() -> task.run(input))));
      try {
        for (int count = 0; count < futures.size(); count++) {
          completions.take().get();
        }
      } catch (ExecutionException e) {
        switch (e.getCause()) {
          case IOException cause -> throw cause;
          case RuntimeException cause -> throw cause;
          case null, default -> throw new IllegalStateException(e);
        }
      } finally {
        executor.shutdownNow();
      }
      return futures.stream().map(Future::resultNow).toList();
    }
  }
}
