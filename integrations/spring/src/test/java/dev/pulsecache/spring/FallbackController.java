package dev.pulsecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.store.StoreCluster;
import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import io.github.resilience4j.ratelimiter.RateLimiter;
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
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.awaitility.Awaitility;
import org.springframework.cloud.client.circuitbreaker.CircuitBreakerFactory;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import reactor.core.publisher.Mono;

/** Returns a fallback when a client fails. */
@RestController
class FallbackController implements AutoCloseable {
  private final CircuitBreakerFactory<?, ?> breakers;
  private final RestClient client;
  private final CircuitBreaker openBreaker = CircuitBreaker.ofDefaults("open");
  private final RateLimiter limiter = RateLimiter.ofDefaults("default");
  private RedisClient redis;
  private StatefulRedisConnection<String, String> redisConnection;

  FallbackController(CircuitBreakerFactory<?, ?> breakers, RestClient.Builder builder) {
    this.breakers = breakers;
    this.client = builder.build();
    openBreaker.transitionToForcedOpenState();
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

  /** The task ends before the method does, so only the unsuccessful check reveals the fallback. */
  @PulseCacheable
  @GetMapping("/silent-fallback/{kind}")
  String fallBackWithoutException(@PathVariable String kind) throws InterruptedException {
    var start = new CountDownLatch(1);
    var response = new CompletableFuture<String>();
    var task =
        new FutureTask<>(
            () -> {
              start.countDown();
              return response.join();
            });
    try (var executor = Executors.newSingleThreadExecutor()) {
      executor.execute(task);
      start.await();
      boolean isAvailable = checkAvailability(kind, response, task);
      response.complete("late");
      return isAvailable ? "available" : "fallback";
    }
  }

  private boolean checkAvailability(
      String kind, CompletableFuture<String> response, FutureTask<String> task)
      throws InterruptedException {
    return switch (kind) {
      case "breaker-permission" -> openBreaker.tryAcquirePermission();
      case "breaker-state" -> openBreaker.getState() == CircuitBreaker.State.CLOSED;
      case "rate-limiter" -> limiter.acquirePermission(Integer.MAX_VALUE / 2);
      case "semaphore" -> new Semaphore(0).tryAcquire();
      case "lock" -> {
        var lock = new ReentrantReadWriteLock();
        yield lock.readLock().tryLock() && lock.writeLock().tryLock();
      }
      case "queue" -> new LinkedBlockingQueue<>().poll(1, TimeUnit.MILLISECONDS) != null;
      case "latch" -> new CountDownLatch(1).await(1, TimeUnit.MILLISECONDS);
      case "is-done" -> task.isDone();
      case "get-now" -> response.getNow(null) != null;
      case "cancellation" -> !task.cancel(false);
      case "reactor-timeout" ->
          Mono.<Boolean>never().timeout(Duration.ofMillis(20), Mono.just(false)).block();
      default -> redisConnection.isOpen();
    };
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
