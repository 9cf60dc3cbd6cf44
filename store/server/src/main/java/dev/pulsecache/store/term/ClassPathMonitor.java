package dev.pulsecache.store.term;

import dev.pulsecache.config.ApplicationConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a replica's {@link ValueVersion}. Classes load lazily, so once a file of the class path has
 * been overwritten, the process may run any mixture of releases. Its version is then random.
 * Thread-safe.
 */
public final class ClassPathMonitor implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ClassPathMonitor.class);
  private static final long MIN_POLL_INTERVAL_NS = 250_000_000;
  private static final long MAX_POLL_INTERVAL_NS = 1_000_000_000;

  /** The interval is this multiple of the duration of a poll. */
  private static final int POLL_INTERVAL_FACTOR = 1000;

  private final Map<Path, String> manifestClassPaths = new HashMap<>();
  private volatile long version;
  private volatile @Nullable Thread thread;

  /** The version is 0 unless this is called. */
  public void start(ApplicationConfig config, ClassLoader loader) throws IOException {
    long attributeHash = ValueVersion.hashFileAttributes(loader, manifestClassPaths);
    version = ValueVersion.computeVersion(config, loader);
    thread =
        Thread.ofPlatform()
            .name("pulse-class-path")
            .daemon()
            .start(() -> pollFiles(loader, attributeHash));
  }

  public long getVersion() {
    return version;
  }

  private void pollFiles(ClassLoader loader, long attributeHash) {
    try {
      for (long startNs = System.nanoTime();
          ValueVersion.hashFileAttributes(loader, manifestClassPaths) == attributeHash;
          startNs = System.nanoTime()) {
        Thread.sleep(
            Duration.ofNanos(
                Math.clamp(
                    POLL_INTERVAL_FACTOR * (System.nanoTime() - startNs),
                    MIN_POLL_INTERVAL_NS,
                    MAX_POLL_INTERVAL_NS)));
      }
      logger.info("A file of the class path has changed, so initial values may differ");
    } catch (IOException | UncheckedIOException e) {
      logger.warn("Cannot read the class path, so initial values may differ", e);
    } catch (InterruptedException _) {
      return;
    }
    version = new SecureRandom().nextLong();
  }

  @Override
  public void close() {
    Thread started = thread;
    if (started != null) {
      started.interrupt();
    }
  }
}
