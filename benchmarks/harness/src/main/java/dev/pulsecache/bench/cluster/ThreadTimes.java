package dev.pulsecache.bench.cluster;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** How long each thread of some processes has been running or waiting for a core. */
public final class ThreadTimes {
  /** {@code busyShare} is the part of a period in which the thread was not idle. */
  public record ThreadLoad(String processId, String threadName, double busyShare) {}

  private record ThreadId(String processId, Path directory) {}

  private final long timeNs = System.nanoTime();
  private final Map<ThreadId, Long> busyTimesNs = new HashMap<>();

  /** Reads the threads of the processes, which are given as pids by id. */
  public ThreadTimes(Map<String, Long> pids) {
    pids.forEach(
        (id, pid) -> {
          try (DirectoryStream<Path> threads =
              Files.newDirectoryStream(Path.of("/proc", pid.toString(), "task"))) {
            for (Path thread : threads) {
              // The first two fields of schedstat are the running and the waiting time.
              readFile(thread.resolve("schedstat"))
                  .map(text -> text.split(" ", -1))
                  .ifPresent(
                      fields ->
                          busyTimesNs.put(
                              new ThreadId(id, thread),
                              Long.parseLong(fields[0]) + Long.parseLong(fields[1])));
            }
          } catch (IOException | DirectoryIteratorException _) {
            // The process has exited.
          }
        });
  }

  /** Returns the busiest thread since {@code start}, other than those of the JIT compiler. */
  public Optional<ThreadLoad> findBusiestThread(ThreadTimes start) {
    Map<ThreadId, Double> shares = new HashMap<>();
    busyTimesNs.forEach(
        (thread, busyNs) ->
            shares.put(
                thread,
                (double) (busyNs - start.busyTimesNs.getOrDefault(thread, 0L))
                    / (double) (timeNs - start.timeNs)));
    return shares.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(
            entry ->
                new ThreadLoad(
                    entry.getKey().processId,
                    readFile(entry.getKey().directory.resolve("comm")).orElse("unknown").strip(),
                    entry.getValue()))
        .filter(load -> !load.threadName.matches("C[12] Compiler.*"))
        .findFirst();
  }

  /** Returns empty if the thread has exited. */
  private static Optional<String> readFile(Path file) {
    try {
      return Optional.of(Files.readString(file));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
