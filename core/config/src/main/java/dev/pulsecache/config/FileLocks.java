package dev.pulsecache.config;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Mutual exclusion between processes and between threads, for short actions. */
public final class FileLocks {
  public interface LockedAction<T> {
    T run(FileChannel lockedFile) throws IOException;
  }

  private FileLocks() {}

  // Synchronized because a file lock belongs to the whole JVM.
  public static synchronized <T> T runLocked(Path file, LockedAction<T> action) throws IOException {
    try (var channel = FileChannel.open(file, CREATE, READ, WRITE, NOFOLLOW_LINKS);
        var _ = channel.lock()) {
      return action.run(channel);
    }
  }
}
