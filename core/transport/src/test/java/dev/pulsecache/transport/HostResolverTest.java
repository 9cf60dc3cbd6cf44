package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final InetAddress FIRST = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.3");

  @AutoClose private final IoLoop loop = new EpollLoop("resolver");
  private volatile HostResolver.Lookup nameServer = _ -> FIRST;
  private final HostResolver resolver = new HostResolver(host -> nameServer.resolveHost(host));

  @Test
  void usesTheLastAnswerWhileLookupsAreSlowOrFail() {
    assertAnswer(FIRST);
    var lateAnswer = new CompletableFuture<InetAddress>();
    nameServer = _ -> lateAnswer.join();
    assertAnswer(FIRST);

    lateAnswer.complete(SECOND);
    while (!resolver.resolveHost("store.test", loop).join().equals(SECOND)) {
      Thread.onSpinWait();
    }
    nameServer =
        _ -> {
          throw new IOException("SERVFAIL");
        };
    assertAnswer(SECOND);
  }

  @Test
  void deniedNameStillConnectsToItsLastAnswer() {
    assertAnswer(FIRST);
    nameServer =
        host -> {
          throw new UnknownHostException(host);
        };

    while (resolver.findLastAnswer("store.test") != null) {
      assertAnswer(FIRST);
    }

    assertAnswer(FIRST);
    assertThat(resolver.resolveHost("other.test", loop)).failsWithin(TIMEOUT);
  }

  private void assertAnswer(InetAddress expected) {
    assertThat(resolver.resolveHost("store.test", loop))
        .succeedsWithin(TIMEOUT)
        .isEqualTo(expected);
  }
}
