package dev.pulsecache.http.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionPoolTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void sendsWaitingRequestsByPriorityAndThenInOrder() throws IOException {
    List<String> paths = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                paths.add(exchange.getRequestURI().getPath());
                exchange.sendResponseHeaders(204, -1);
              }
            });
    server.start();
    try (var loop = new EpollLoop("test-loop")) {
      var pool =
          new ConnectionPool(
              loop, ChannelFactory.LOOPBACK, server.getAddress(), TIMEOUT, 1, () -> 1);
      List<Request> requests = Stream.of(1, 2, 11, 3, 12).map(Request::new).toList();

      loop.execute(() -> requests.forEach(pool::sendRequest));

      assertThat(requests)
          .allSatisfy(request -> assertThat(request.status).succeedsWithin(TIMEOUT));
      assertThat(paths).containsExactly("/11", "/12", "/1", "/2", "/3");
    } finally {
      server.stop(0);
    }
  }

  private static final class Request extends PooledRequest {
    final CompletableFuture<Integer> status = new CompletableFuture<>();
    private final int id;

    Request(int id) {
      this.id = id;
    }

    @Override
    protected int getPriority() {
      return id / 10;
    }

    @Override
    protected ByteBuf encodeMessage(ByteBufAllocator allocator) {
      return ByteBufUtil.writeAscii(allocator, "GET /" + id + " HTTP/1.1\r\nHost: test\r\n\r\n");
    }

    @Override
    protected void handleResponse(FullHttpResponse response, boolean isFramingExact) {
      status.complete(response.status().code());
    }

    @Override
    protected void handleFailure(Throwable cause) {
      status.completeExceptionally(cause);
    }
  }
}
