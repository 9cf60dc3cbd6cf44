package dev.pulsecache.http;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Identity;
import dev.pulsecache.api.InvalidRequestException;
import dev.pulsecache.api.NotFoundException;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.UnauthenticatedException;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One service instance with a gateway and an admin server on ephemeral loopback ports. */
final class GatewayProcess implements AutoCloseable {
  private static final Address ANY_PORT = Address.ofLoopback(0);

  record Item(String name, int count) {}

  final IoLoop loop = new EpollLoop("shop-0");
  final PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  final ClusterConfig config;
  final ServiceNode node;
  final HttpGateway gateway;
  final AdminServer admin;

  GatewayProcess(String extraYaml) throws IOException {
    this(extraYaml, GatewayProcess::registerEndpoints);
  }

  GatewayProcess(String extraYaml, Application application) throws IOException {
    Address link = PortAllocator.allocateAddress();
    config =
        ClusterFile.parse(
                "name: test\nservices: {shop: {instances: [{id: shop-0, link: '%s', admin: '127.0.0.1:1'}]}}\n%s"
                    .formatted(link, extraYaml))
            .getConfig();
    var factory = ChannelFactory.create(config, ChannelCustomizer.NONE);
    var registry = ApplicationRegistry.load(application, Map.of());
    node =
        ServiceNode.start(
            loop,
            config,
            new InstanceConfig("shop-0", "shop", link, ANY_PORT, ANY_PORT),
            registry,
            NodeOptions.DEFAULT.withChannelFactory(factory));
    gateway =
        new HttpGateway(
            loop,
            factory,
            ANY_PORT.toSocketAddress(),
            node,
            registry.getAuthenticator(),
            UnaryOperator.identity());
    admin = new AdminServer(factory, ANY_PORT.toSocketAddress(), meters, node::isReady);
  }

  /** Prints the gateway's port, and serves until standard input ends. */
  public static void main(String[] arguments) throws IOException {
    try (var process =
        new GatewayProcess("request_timeout: 60s\nmemory: {results: 8MiB, dependencies: 4MiB}")) {
      System.out.println(process.gateway.getAddress().getPort());
      System.in.readAllBytes();
    }
  }

  Address getAdminAddress() {
    return Address.ofLoopback(admin.getAddress().getPort());
  }

  private static void registerEndpoints(Registry registry) {
    registry.addRead(ReadEndpoint.of("shop.echo", Item.class, Item.class), (_, item) -> item);
    registry.setAuthenticator(
        "Authorization",
        (_, header) ->
            switch (header) {
              case "Bearer a1", "Bearer a2" -> Identity.of("a", "admin");
              case "Bearer b" -> Identity.of("b");
              default -> throw new UnauthenticatedException("unknown token");
            });
    registry.addRead(
        ReadEndpoint.of("shop.user", Integer.class, String.class).withIdentity(),
        (context, level) -> {
          if (level < 0) {
            throw new InvalidRequestException("value is negative");
          }
          if (level > 0) {
            context.getIdentity().requireRole("admin");
          }
          return context.getIdentity().subject();
        });
    var zeros = ReadEndpoint.of("shop.zeros", Codec.json(Integer.class), Codec.bytes());
    registry.addRead(zeros, (_, length) -> new byte[length]);
    registry.addRead(
        ReadEndpoint.of("shop.gather", Integer.class, Integer.class),
        (context, count) ->
            context
                .callAll(zeros, IntStream.range(400_000, 400_000 + count).boxed().toList())
                .size());
    var hang = ReadEndpoint.of("shop.hang", Integer.class, Integer.class);
    registry.addRead(
        ReadEndpoint.of("shop.call_hang", Integer.class, Integer.class),
        (context, firstKey) ->
            context
                .callAll(hang, IntStream.range(firstKey, firstKey + 64).boxed().toList())
                .size());
    registry.addRead(
        hang,
        (_, key) -> {
          new CountDownLatch(1).await();
          return key;
        });
    registry.addRead(
        ReadEndpoint.of("shop.find", String.class, Item.class),
        (_, name) -> {
          throw new NotFoundException("no item " + name);
        });
    registry.addRead(
        ReadEndpoint.of("shop.now", Void.class, Long.class),
        (context, _) -> {
          context.markUncacheable();
          return System.nanoTime();
        });
    registry.addWrite(WriteEndpoint.of("shop.add", Item.class, Item.class), (_, item) -> item);
    registry.addWrite(
        WriteEndpoint.of("shop.fail", ServiceException.Kind.class, Item.class),
        (_, kind) -> {
          throw new ServiceException(kind, "requested failure");
        });
    registry.addWrite(
        WriteEndpoint.of("shop.sleep", Long.class, Long.class),
        (_, durationMs) -> {
          Thread.sleep(durationMs);
          return durationMs;
        });
  }

  @Override
  public void close() {
    admin.close();
    gateway.close();
    node.close();
    loop.close();
  }
}
