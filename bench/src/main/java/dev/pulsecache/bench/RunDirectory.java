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
final class RunDirectory implements AutoCloseable {
  final Path path;
  final boolean isTemporary;

  /** Creates a temporary directory if {@code requestedPath} is null. */
  RunDirectory(@Nullable Path requestedPath) throws IOException {
    isTemporary = requestedPath == null;
    path =
        requestedPath == null
            ? Files.createTempDirectory("pulse-bench-")
            : Files.createDirectories(requestedPath);
    try (Stream<Path> files = Files.list(path)) {
      if (files.findAny().isPresent()) {
        throw new InvalidInputException(
            "--state-dir: a run starts from an empty store, but " + path + " is not empty");
      }
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  @Override
  public synchronized void close() {
    try {
      if (isTemporary && Files.exists(path)) {
        Directories.deleteRecursively(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
