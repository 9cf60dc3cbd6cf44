package dev.pulsecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.store.StoreCluster;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.protocol.ProtocolVersion;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.awaitility.Awaitility;
import org.springframework.cloud.client.circuitbreaker.CircuitBreakerFactory;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

/** Returns a fallback when a client fails. */
@RestController
class FallbackController implements AutoCloseable {
  private final CircuitBreakerFactory<?, ?> breakers;
  private final RestClient client;
  private RedisClient redis;
  private StatefulRedisConnection<String, String> redisConnection;

  FallbackController(CircuitBreakerFactory<?, ?> breakers, RestClient.Builder builder) {
    this.breakers = breakers;
    this.client = builder.build();
  }

  @PulseCacheable
  @GetMapping("/breaker/{name}")
  String callThroughBreaker(@PathVariable String name) {
    return breakers
        .create(name)
        .run(
            () -> {
              if (name.equals("slow")) {
                LockSupport.parkNanos(3_000_000_000L);
                return "late";
              }
              return client.get().uri("http://back/price").retrieve().body(String.class);
            },
            _ -> "fallback");
  }

  void disconnectRedis() throws IOException {
    redis = RedisClient.create();
    redis.setOptions(
        ClientOptions.builder()
            .protocolVersion(ProtocolVersion.RESP2)
            .pingBeforeActivateConnection(false)
            .autoReconnect(false)
            .build());
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var uri = RedisURI.create(server.getInetAddress().getHostAddress(), server.getLocalPort());
      var connection = redis.connectAsync(StringCodec.UTF8, uri);
      try (Socket socket = server.accept()) {
        Thread.startVirtualThread(new FutureTask<>(() -> acknowledgeCommands(socket)));
        redisConnection = connection.join();
      }
    }
    Awaitility.await().atMost(StoreCluster.TIMEOUT).until(() -> !redisConnection.isOpen());
  }

  private static Void acknowledgeCommands(Socket socket) throws IOException {
    InputStream input = socket.getInputStream();
    for (int value = input.read(); value >= 0; value = input.read()) {
      if (value == '*') { // Starts each command of the handshake.
        socket.getOutputStream().write("+OK\r\n".getBytes(UTF_8));
      }
    }
    return null;
  }

  @PulseCacheable
  @GetMapping("/redis")
  String readRedis() {
    try {
      return redisConnection.sync().get("price");
    } catch (RedisException _) {
      return "fallback";
    }
  }

  @Override
  public void close() {
    if (redis != null) {
      redis.close();
    }
  }
}
