package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ListenHostResolverTest {
  /** Reserved for documentation. It is only passed to {@code bind}, which sends nothing. */
  private static final InetAddress REMOTE_ADDRESS = InetAddress.ofLiteral("203.0.113.77");

  @Test
  void retriesWhileTheNameIsMissingOrHasThePreviousAddress() throws IOException {
    var lookupCount = new AtomicInteger();
    HostResolver.Lookup lookup =
        host ->
            switch (lookupCount.incrementAndGet()) {
              case 1 -> throw new UnknownHostException(host + " has no address");
              case 2 -> REMOTE_ADDRESS;
              default -> InetAddress.getLoopbackAddress();
            };

    assertThat(ListenHostResolver.awaitLocalAddress("store-0", lookup, Duration.ofMinutes(1)))
        .isEqualTo(InetAddress.getLoopbackAddress());
    assertThat(lookupCount).hasValue(3);
  }

  @Test
  void timeoutNamesTheHostAndItsAddress() {
    assertThatIOException()
        .isThrownBy(
            () ->
                ListenHostResolver.awaitLocalAddress("store-0", _ -> REMOTE_ADDRESS, Duration.ZERO))
        .withMessageStartingWith("Cannot listen on store-0 after 0 s: 203.0.113.77: ");
  }
}
