package dev.pulsecache.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.transport.EpollLoop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ModeChangeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ReadEndpoint<Integer, Integer> INNER =
      ReadEndpoint.of("shop.inner", Integer.class, Integer.class);
  private static final ReadEndpoint<Integer, Integer> OUTER =
      ReadEndpoint.of("shop.outer", Integer.class, Integer.class);

  @Test
  void responseWaitsUntilCallersHaveDroppedTheirResults() throws Exception {
    Application application =
        registry -> {
          registry.addRead(INNER, (_, key) -> key);
          registry.addRead(OUTER, (context, key) -> context.call(INNER, key));
        };
    Address anyPort = Address.ofLoopback(0);
    var resumed = new CompletableFuture<Boolean>();
    try (var shop =
            new GatewayProcess(
                "store: {shards: 0}\nlease: {duration: 120s, link_timeout: 50s}", application);
        var _ = CacheStateSynchronizer.start(shop.admin, shop.node, CacheChanges.EMPTY);
        var client = new AdminClient(shop.config, TIMEOUT);
        var loop = new EpollLoop("shop-1");
        var caller =
            ServiceNode.start(
                loop,
                shop.config,
                new InstanceConfig("shop-1", "shop", anyPort, anyPort, null),
                ApplicationRegistry.load(application, Map.of()),
                NodeOptions.DEFAULT);
        AutoCloseable _ = () -> resumed.complete(true)) {
      var outcome = new CompletableFuture<Outcome>();
      var key = new CallKey(OUTER.getName(), OUTER.getRequestCodec().encode(1));
      caller.invoke(
          caller.findEndpoint(OUTER.getName()), key, TIMEOUT.toNanos(), null, outcome::complete);
      var result = (CachedResponse) outcome.join();
      var paused = new CompletableFuture<Boolean>();
      var _ = loop.submit(() -> paused.complete(true) && resumed.join());
      paused.join();

      var response =
          client.postJson(
              shop.getAdminAddress(),
              CacheRoutes.MODES_PATH,
              new CacheRoutes.ModeChange(INNER.getName(), CacheMode.OFF),
              CacheRoutes.EndpointStates.class);

      assertThatThrownBy(() -> response.get(2, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      resumed.complete(true);
      assertThat(response).succeedsWithin(TIMEOUT);
      assertThat(result.isValid()).isFalse();
    }
  }
}
