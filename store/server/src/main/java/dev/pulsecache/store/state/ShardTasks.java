package dev.pulsecache.store.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs one blocking task per shard, all at once. */
public final class ShardTasks {
  public interface Task<T> {
    T runOnShard(int shardIndex) throws Exception;
  }

  private ShardTasks() {}

  /** Waits for every task, and then returns their results or throws the first failure. */
  public static <T> List<T> runAll(int shardCount, Task<T> task) throws IOException {
    List<Future<T>> futures = new ArrayList<>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < shardCount; index++) {
        int shardIndex = index;
        futures.add(executor.submit(() -> task.runOnShard(shardIndex)));
      }
    }
    for (int index = 0; index < shardCount; index++) {
      if (futures.get(index).state() == Future.State.FAILED) {
        Throwable failure = futures.get(index).exceptionNow();
        Throwable cause =
            failure instanceof CompletionException && failure.getCause() != null
                ? failure.getCause()
                : failure;
        throw new IOException(
            "shard %d: %s"
                .formatted(index, cause.getMessage() == null ? cause : cause.getMessage()),
            cause);
      }
    }
    return futures.stream().map(Future::resultNow).toList();
  }
}
