package dev.pulsecache.bench;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.launcher.local.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds the files of a run. A temporary directory is deleted on close, or when the JVM exits. */
public final class RunDirectory implements AutoCloseable {
  final Path path;
  final boolean isTemporary;

  private Runnable beforeClose = () -> {};

  /** Creates a temporary directory if {@code requestedPath} is null. */
  RunDirectory(@Nullable Path requestedPath) throws IOException {
    isTemporary = requestedPath == null;
    path =
        requestedPath == null
            ? Files.createTempDirectory("pulse-bench-")
            : createEmptyDirectory(requestedPath);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Creates {@code path} if needed, and refuses it if it has files. */
  public static Path createEmptyDirectory(Path path) throws IOException {
    Files.createDirectories(path);
    try (Stream<Path> files = Files.list(path)) {
      if (files.findAny().isPresent()) {
        throw new InvalidInputException(
            "--state-dir: a run starts from an empty store, but " + path + " is not empty");
      }
    }
    return path;
  }

  /** Sets an idempotent task that needs the files, and that must run even if the JVM is stopped. */
  synchronized void runBeforeClose(Runnable task) {
    beforeClose = task;
  }

  @Override
  public synchronized void close() {
    beforeClose.run();
    try {
      if (isTemporary && Files.exists(path)) {
        Directories.deleteRecursively(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
