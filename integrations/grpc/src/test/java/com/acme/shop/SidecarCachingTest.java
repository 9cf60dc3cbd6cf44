package com.acme.shop;

import static com.acme.shop.Exchange.fetch;
import static com.acme.shop.Exchange.fetchUntilHit;
import static com.acme.shop.ScriptedCatalog.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.pulsecache.http.server.ByteBudget;
import dev.pulsecache.sidecar.http2.Http2Client;
import dev.pulsecache.sidecar.http2.ResponseReader;
import dev.pulsecache.sidecar.http2.StreamBudget;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.BlockingClientCall;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(180)
class SidecarCachingTest {
  private static final String TRACKED_ID = "listed/echo/";

  @AutoClose static TestCluster cluster;

  /** A client outside the cluster. */
  static Channel sidecar;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, "proxied");
    cluster.declareVersion("1");
    sidecar = cluster.connect(cluster.sidecarAddress);
  }

  @Test
  void invalidatesChainOfJavaAndSidecar() {
    var front = CatalogGrpc.newBlockingStub(cluster.connect(cluster.frontAddress));
    var writer = CatalogGrpc.newBlockingStub(cluster.connectThroughSidecar("catalog"));
    ProductRequest request = createRequest("listed/listed/row/milk");
    for (long cents = 1; cents <= 3; cents++) {
      Product product = Product.newBuilder().setId("milk").setCents(cents).build();
      writer.putProduct(product);
      StoreCluster.waitUntil(
          () -> {
            int runCount = cluster.front.runCount.get();
            assertThat(front.getProduct(request)).isEqualTo(product);
            return cluster.front.runCount.get() == runCount;
          });
    }
  }

  @ParameterizedTest
  @CsvSource({
    "echo/, no_tracked_input",
    "call/echo/, nondeterministic",
    "listed/clock/, untracked_input",
    "listed/status/14, error",
  })
  void statesWhyResponseIsNotCached(String id, String reason) {
    StoreCluster.waitUntil(() -> fetch(sidecar, id).getCacheStatus().endsWith("detail=" + reason));
    assertThat(fetch(sidecar, id).getCacheStatus()).contains("detail=");
  }

  /** nginx sends {@code host} in place of {@code :authority} if it is told to set that header. */
  @Test
  void cachesCallWithHostHeader() {
    byte[] message = createRequest(TRACKED_ID + "host").toByteArray();
    try (var loop = new EpollLoop("client")) {
      var client =
          new Http2Client(
              loop,
              ChannelFactory.LOOPBACK,
              new StreamBudget(1 << 20),
              cluster.sidecarAddress.toSocketAddress());
      StoreCluster.waitUntil(
          () -> {
            Http2Headers headers =
                new DefaultHttp2Headers()
                    .method("POST")
                    .scheme("http")
                    .path("/" + CatalogGrpc.getGetListedProductMethod().getFullMethodName())
                    .add("host", "shop.example")
                    .add("content-type", "application/grpc")
                    .add("te", "trailers");
            ByteBuffer body = ByteBuffer.allocate(5 + message.length);
            body.put((byte) 0).putInt(message.length).put(message).flip();
            return CompletableFuture.completedFuture(headers)
                .thenComposeAsync(
                    sent -> ResponseReader.sendRequest(client, new ByteBudget(), sent, body), loop)
                .orTimeout(StoreCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join()
                .fields()
                .toString()
                .contains("pulse; hit");
          });
    }
  }

  @Test
  void doesNotCacheCredentialsWithoutLifetime() {
    assertThat(fetch(sidecar, TRACKED_ID, "authorization", "Bearer 1").getCacheStatus())
        .endsWith("detail=credentials");
  }

  @Test
  void cachesOnlyDeclaredVersion() throws Exception {
    assertThat(fetchUntilHit(sidecar, TRACKED_ID).trailers.keys()).containsExactly("cache-status");
    cluster.declareVersion("2");
    assertThat(fetch(sidecar, TRACKED_ID).getCacheStatus()).endsWith("detail=unmarked_response");
    cluster.sidecarClient.version = "2";
    fetchUntilHit(sidecar, TRACKED_ID);
  }

  @Test
  void refusesCallWithoutContextOrService() {
    Channel withoutContext =
        cluster.buildChannel(
            TestCluster.createChannelBuilder(cluster.proxyAddress).overrideAuthority("catalog"));
    assertThat(fetch(withoutContext, "echo/").status.join().toString())
        .contains("FAILED_PRECONDITION", "Pulse-Context");
    assertThat(fetch(withoutContext, "echo/", "pulse-context", "ended").status.join().toString())
        .contains("FAILED_PRECONDITION", "has ended");
    assertThat(fetch(cluster.connectThroughSidecar("catalgo"), "echo/").status.join().toString())
        .contains("FAILED_PRECONDITION", "authority", "catalgo");
  }

  @Test
  void servesHitsBesideStalledStreams() throws Exception {
    var stub = CatalogGrpc.newBlockingV2Stub(cluster.connect(cluster.sidecarAddress));
    Product large = Product.newBuilder().setImage(ByteString.copyFrom(new byte[1 << 20])).build();
    List<BlockingClientCall<Product, Product>> calls = new ArrayList<>();
    for (int index = 0; index < 250; index++) {
      calls.add(stub.echoProducts());
      calls.getLast().write(index < 4 ? large : Product.getDefaultInstance());
    }
    fetchUntilHit(sidecar, TRACKED_ID + "stalled");
    assertThat(calls.getFirst().read()).isEqualTo(large);
    assertThat(calls.getLast().read()).isEqualTo(Product.getDefaultInstance());
    calls.forEach(call -> call.cancel("done", null));
  }

  @Test
  void recoversFromRestartOfApplication() throws Exception {
    fetchUntilHit(sidecar, TRACKED_ID);
    cluster.application.shutdownNow().awaitTermination();
    try {
      StoreCluster.waitUntil(
          () -> fetch(sidecar, TRACKED_ID).status.join().getCode() == Status.Code.UNAVAILABLE);
      assertThat(cluster.sidecar.isReady()).isFalse();
    } finally {
      cluster.startApplication();
    }
    fetchUntilHit(sidecar, TRACKED_ID);
    StoreCluster.waitUntil(cluster.sidecar::isReady);
  }
}
