package dev.pulsecache.microbenchmarks;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.microbenchmarks.checked.Price;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Compares a hit through {@link ReadContext#call} with a Caffeine lookup plus a clock read. Both
 * build a request record per lookup. The hit has a real link and lease, and records a dependency.
 */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(HitBenchmark.LOOKUP_COUNT)
@Warmup(iterations = 4, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(1)
@SuppressWarnings("NullAway.Init") // JMH calls the set-up methods.
public class HitBenchmark {
  static final int LOOKUP_COUNT = 10_000;

  private static final ReadEndpoint<PriceRequest, Price> GET_PRICE =
      ReadEndpoint.of("pricing.get_price", PriceRequest.class, Price.class);
  private static final ReadEndpoint<Integer, Integer> HOLD_CONTEXT =
      ReadEndpoint.of("pricing.hold_context", Integer.class, Integer.class);

  public record PriceRequest(int store, long product) {
    static PriceRequest of(int index) {
      return new PriceRequest(index % 10, index / 10);
    }
  }

  private static Price createPrice(PriceRequest request) {
    return new Price(request.product(), "EUR");
  }

  /** A running read handler that lends its context to a benchmark thread. */
  private record OpenHandler(
      CompletableFuture<ReadContext> context, CompletableFuture<Integer> response) {}

  /** A node that calls itself, and a Caffeine cache, with the same content. */
  @State(Scope.Benchmark)
  public static class Caches {
    @Param({"1000", "100000"})
    public int keyCount;

    private final Cache<PriceRequest, Price> caffeine =
        Caffeine.newBuilder().maximumSize(1_000_000).build();
    private final Map<Integer, OpenHandler> openHandlers = new ConcurrentHashMap<>();
    private final AtomicInteger nextHandlerId = new AtomicInteger();
    private final IoLoop loop = new EpollLoop("benchmark-loop");
    private ServiceNode node;

    @Setup
    public void fillCaches() throws IOException {
      // Hits share only a value whose class is checked.
      ApplicationCode.addPackage(Price.class.getPackageName());
      ClusterConfig config = createConfig();
      var instance = (InstanceConfig) config.getProcess("pricing-0");
      node =
          ServiceNode.start(
              loop,
              config,
              instance,
              ApplicationRegistry.load(this::addHandlers, Map.of()),
              NodeOptions.DEFAULT);
      OpenHandler handler = openHandler();
      ReadContext context = handler.context().join();
      for (int index = 0; index < keyCount; index++) {
        PriceRequest request = PriceRequest.of(index);
        caffeine.put(request, context.call(GET_PRICE, request));
      }
      handler.response().complete(0);
    }

    private static ClusterConfig createConfig() throws IOException {
      try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        return ClusterFile.parse(
                """
                services: {pricing: {instances: [{id: pricing-0, link: "127.0.0.1:%d", admin: "127.0.0.1:1"}]}}
                store: {shards: 0}
                audit_sample_rate: 0
                memory: {dependencies: 256MiB}
                """
                    .formatted(socket.getLocalPort()))
            .getConfig();
      }
    }

    private void addHandlers(Registry registry) {
      registry.addRead(GET_PRICE, (_, request) -> createPrice(request));
      registry.addRead(
          HOLD_CONTEXT,
          (context, id) -> {
            OpenHandler handler = requireNonNull(openHandlers.remove(id));
            handler.context().complete(context);
            int response = handler.response().join();
            context.markUncacheable();
            return response;
          });
    }

    private OpenHandler openHandler() {
      int id = nextHandlerId.incrementAndGet();
      var handler = new OpenHandler(new CompletableFuture<>(), new CompletableFuture<>());
      openHandlers.put(id, handler);
      HostedEndpoint endpoint = requireNonNull(node.findEndpoint(HOLD_CONTEXT.getName()));
      CallKey key = endpoint.createKey(HOLD_CONTEXT.getRequestCodec().encode(id));
      node.invoke(endpoint, key, TimeUnit.MINUTES.toNanos(10), null, _ -> {});
      return handler;
    }

    @TearDown
    public void stopNode() {
      long missCount = requireNonNull(node.findEndpoint(GET_PRICE.getName())).getHandlerRunCount();
      node.close();
      loop.close();
      if (missCount != keyCount) {
        throw new IllegalStateException(
            missCount + " handler runs for " + keyCount + " keys: not every lookup was a hit");
      }
    }
  }

  /** One thread's context and keys. Both are renewed outside the measured time. */
  @State(Scope.Thread)
  public static class Lookups {
    private final int[] keyIndexes = new int[LOOKUP_COUNT];
    private OpenHandler handler;
    private ReadContext context;

    @Setup(Level.Invocation)
    public void openContext(Caches caches) {
      Arrays.setAll(keyIndexes, _ -> ThreadLocalRandom.current().nextInt(caches.keyCount));
      handler = caches.openHandler();
      context = handler.context().join();
    }

    @TearDown(Level.Invocation)
    public void closeContext() {
      handler.response().complete(0);
    }
  }

  @Benchmark
  public long callThroughContext(Lookups lookups) {
    long sum = 0;
    for (int index : lookups.keyIndexes) {
      sum += lookups.context.call(GET_PRICE, PriceRequest.of(index)).cents();
    }
    return sum;
  }

  @Benchmark
  public long lookUpInCaffeine(Caches caches, Lookups lookups) {
    long sum = 0;
    for (int index : lookups.keyIndexes) {
      sum +=
          requireNonNull(caches.caffeine.getIfPresent(PriceRequest.of(index))).cents()
              + System.nanoTime();
    }
    return sum;
  }
}
