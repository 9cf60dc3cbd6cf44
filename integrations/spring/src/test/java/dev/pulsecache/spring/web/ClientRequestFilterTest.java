package dev.pulsecache.spring.web;

import static org.assertj.core.api.Assertions.assertThat;

import jakarta.servlet.AsyncEvent;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ClientRequestFilterTest {
  @Test
  void finishesAnAsynchronousRequestOnce() {
    var finishedCount = new AtomicInteger();
    var listener = new ClientRequestFilter.CompletionListener(finishedCount::incrementAndGet);

    listener.onComplete(new AsyncEvent(null));
    listener.onComplete(new AsyncEvent(null));

    assertThat(finishedCount).hasValue(1);
  }
}
