package dev.pulsecache.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 2, unit = TimeUnit.MINUTES)
class MemoryGuardTest {
  private static final long MIN_BYTES = 64 << 20;

  @Test
  void stopsARunWhenMemoryRunsOut() {
    var availableBytes = new AtomicLong(MIN_BYTES + 2);

    assertThatIOException()
        .isThrownBy(
            () ->
                MemoryGuard.runGuarded(
                    availableBytes::getAndDecrement, MIN_BYTES, new CountDownLatch(1)::await))
        .withMessageContaining("less than 64 MiB");
    assertThat(Thread.interrupted()).isFalse();
  }

  @Test
  void finishesARunThatFits() throws Exception {
    var remainingPolls = new CountDownLatch(3);

    MemoryGuard.runGuarded(
        () -> {
          remainingPolls.countDown();
          return MIN_BYTES;
        },
        MIN_BYTES,
        remainingPolls::await);

    assertThat(Thread.interrupted()).isFalse();
  }
}
