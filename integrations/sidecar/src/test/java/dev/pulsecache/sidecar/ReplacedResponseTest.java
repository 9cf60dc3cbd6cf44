package dev.pulsecache.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.Address;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.HttpLimits;
import dev.pulsecache.http.server.HttpServer;
import dev.pulsecache.http.server.ResponseHead;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The outbound proxy relies on this report, because the application may answer with a fallback. */
@Timeout(60)
class ReplacedResponseTest {
  @Test
  void serverReportsAResponseThatExceedsItsMemoryLimit() throws Exception {
    int limitBytes = (int) (Runtime.getRuntime().maxMemory() / 8);
    List<HttpExchange> exchanges = new ArrayList<>();
    var rejectionCount = new AtomicInteger();
    var countAfterResponses = new CompletableFuture<Integer>();
    try (var loop = new EpollLoop("server");
        var server =
            new HttpServer(
                loop,
                ChannelFactory.LOOPBACK,
                Address.ofLoopback(0).toSocketAddress(),
                HttpLimits.DEFAULT,
                exchange -> {
                  exchanges.add(exchange);
                  if (exchanges.size() == 2) {
                    exchanges.forEach(
                        waiting ->
                            waiting.sendResponse(
                                ResponseHead.of(200, "text/plain"), new byte[limitBytes]));
                    countAfterResponses.complete(rejectionCount.get());
                  }
                });
        var first = new Socket();
        var second = new Socket()) {
      server.setRejectionListener(rejectionCount::incrementAndGet);
      for (Socket socket : List.of(first, second)) {
        socket.connect(server.getAddress());
        socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
      }
      assertThat(countAfterResponses.get()).isOne();
    }
  }

  @Test
  void serverReportsAConnectionAboveItsLimit() throws Exception {
    var rejectionCount = new AtomicInteger();
    try (var loop = new EpollLoop("server");
        var server =
            new HttpServer(
                loop,
                ChannelFactory.LOOPBACK,
                Address.ofLoopback(0).toSocketAddress(),
                new HttpLimits(1024, 1024, 1, Duration.ofMinutes(1)),
                _ -> {});
        var first = new Socket();
        var second = new Socket()) {
      server.setRejectionListener(rejectionCount::incrementAndGet);
      first.connect(server.getAddress());
      second.connect(server.getAddress());

      assertThat(second.getInputStream().read()).isEqualTo(-1);
      assertThat(rejectionCount).hasValue(1);
    }
  }
}
