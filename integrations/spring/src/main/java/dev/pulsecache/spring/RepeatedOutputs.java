package dev.pulsecache.spring;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.springframework.util.DigestUtils;

/**
 * Tells a duration that a method only logs from one that affects its result: the output of a run
 * that read {@link System#nanoTime} must equal that of the previous run. Thread-safe.
 */
final class RepeatedOutputs {
  private static final int MAX_KEY_COUNT = 10_000;

  private final Cache<String, String> digestsByKey =
      Caffeine.newBuilder().maximumSize(MAX_KEY_COUNT).executor(Runnable::run).build();

  void checkRun(TrackingScope scope, byte[] key, byte[] output) {
    if (scope.hasReadMonotonicTime && scope.findContext() != null) {
      String digest = DigestUtils.md5DigestAsHex(output);
      if (!digest.equals(digestsByKey.asMap().put(DigestUtils.md5DigestAsHex(key), digest))) {
        scope.markUncacheable(MissCause.UNREPEATED_OUTPUT);
      }
    }
  }
}
