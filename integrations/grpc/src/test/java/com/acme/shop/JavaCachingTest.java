package com.acme.shop;

import static com.acme.shop.Exchange.fetch;
import static com.acme.shop.Exchange.fetchUntilHit;
import static com.acme.shop.ScriptedCatalog.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.grpc.ProtobufCodec;
import dev.pulsecache.store.StoreCluster;
import io.grpc.CallCredentials;
import io.grpc.Channel;
import io.grpc.ChoiceChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class JavaCachingTest {
  @AutoClose static TestCluster cluster;

  /** A client outside the cluster. */
  static Channel catalog;

  static CatalogGrpc.CatalogBlockingStub front;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, "catalog");
    catalog = cluster.connect(cluster.catalogAddress);
    front = CatalogGrpc.newBlockingStub(cluster.connect(cluster.frontAddress));
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "listed", "future", "fallback"})
  void invalidatesCallersResponse(String action) {
    for (long cents = 1; cents <= 3; cents++) {
      Product product = Product.newBuilder().setId(action).setCents(cents).build();
      CatalogGrpc.newBlockingStub(catalog).putProduct(product);
      Supplier<Product> call = () -> front.getProduct(createRequest(action + "/row/" + action));
      assertThat(call.get()).isEqualTo(product);
      waitForHit(cluster.front, call);
    }
  }

  @Test
  void hitsAtCallerOutsideMethod() {
    var stub = CatalogGrpc.newBlockingStub(cluster.connectFromFront("catalog"));
    // Only a hit in this process completes a call before halfClose returns.
    var future = CatalogGrpc.newFutureStub(stub.getChannel()).withExecutor(Runnable::run);
    StoreCluster.waitUntil(
        () -> {
          var response = future.getProduct(createRequest("row/local"));
          return response.isDone();
        });
    Product product = Product.newBuilder().setId("local").build();
    stub.putProduct(product);
    assertThat(stub.getProduct(createRequest("row/local"))).isEqualTo(product);
  }

  @Test
  void cachesNotFoundUntilInsert() {
    assertThat(fetchUntilHit(catalog, "row/new").status.join().getCode())
        .isEqualTo(Status.Code.NOT_FOUND);
    CatalogGrpc.newBlockingStub(catalog).putProduct(Product.newBuilder().setId("new").build());
    assertThat(fetch(catalog, "row/new").getProduct().getId()).isEqualTo("new");
  }

  @Test
  void permitsCheckOfCancellation() {
    assertThat(fetchUntilHit(catalog, "cancellation/").getProduct().getId()).isEqualTo("false");
  }

  @Test
  void permitsGeneratedCode() {
    assertThat(fetchUntilHit(catalog, "fields/a").getProduct().getId()).isEqualTo("aNZ1");
  }

  @Test
  void separatesUsersAndRunsServerInterceptorOnLinks() {
    for (String user : new String[] {"ann", "bob"}) {
      var stub = connectAsUser(user);
      waitForHit(cluster.catalog, () -> stub.getProduct(createRequest("user/")));
      assertThat(stub.getProduct(createRequest("user/")).getId()).isEqualTo(user);
    }
    assertThatThrownBy(() -> connectAsUser("blocked").getProduct(createRequest("user/")))
        .hasMessage("PERMISSION_DENIED");
  }

  @Test
  void keepsCallCredentials() {
    var stub = CatalogGrpc.newBlockingStub(cluster.connectFromFront("catalog"));
    waitForHit(cluster.catalog, () -> stub.getProduct(createRequest("user/credentials")));
    var credentials =
        new CallCredentials() {
          @Override
          public void applyRequestMetadata(
              RequestInfo info, Executor executor, MetadataApplier applier) {
            applier.apply(Exchange.createMetadata("user", "eve"));
          }
        };
    Product product =
        stub.withCallCredentials(credentials).getProduct(createRequest("user/credentials"));
    assertThat(product.getId()).isEqualTo("eve");
  }

  @Test
  void leavesTracingAndIgnoredMetadataOutOfKey() {
    fetchUntilHit(catalog, "echo/key", "a", "1", "b", "2", "echo-ignored", "1");
    String traceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
    Exchange traced =
        fetch(
            catalog,
            "echo/key",
            "b",
            "2",
            "a",
            "1",
            "traceparent",
            traceparent,
            "grpc-trace-bin",
            "x");
    assertThat(traced.getCacheStatus()).isEqualTo("pulse; hit");
    assertThat(traced.headers.keys()).doesNotContain("echo-ignored");
    assertThat(fetch(catalog, "echo/key", "a", "1", "b", "3").getCacheStatus()).contains("miss");
  }

  @ParameterizedTest
  @ValueSource(strings = {"clock/", "field/", "builder/", "thread", "deadline/", "plain/echo/"})
  void doesNotCacheUntrackedInput(String id) {
    assertThat(fetch(catalog, id).getCacheStatus()).endsWith("detail=untracked_input");
    assertNeverHits("call/" + id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain/echo/", "write/x", "fallback/status/14", "timeout/wait"})
  void doesNotCacheAfterUntrackedOrFailedCall(String id) {
    assertNeverHits(id);
  }

  @Test
  void namesUnknownService() {
    assertThatThrownBy(() -> cluster.connectFromFront("catalgo"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("catalog", "\"catalgo\"");
  }

  @Test
  void encodesEqualMessagesEquallyAndKeepsUnknownFields() {
    ProtobufCodec<Product> codec = ProtobufCodec.of(Product.parser());
    var field = UnknownFieldSet.Field.newBuilder().addVarint(42).build();
    Product base =
        Product.newBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(99, field).build())
            .build();
    Product product = base.toBuilder().putLabels("a", "1").putLabels("b", "2").build();
    Product reordered = base.toBuilder().putLabels("b", "2").putLabels("a", "1").build();
    assertThat(codec.encode(reordered)).isEqualTo(codec.encode(product));
    assertThat(codec.decode(codec.encode(product))).isEqualTo(product);
    assertThatThrownBy(() -> codec.decode(new byte[] {10, 5}))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void refusesChannelCredentialsThatMayAddMetadata() {
    var credentials = ChoiceChannelCredentials.create(InsecureChannelCredentials.create());

    assertThatThrownBy(
            () -> cluster.frontPulse.newChannelBuilder("catalog", "localhost:1", credentials))
        .hasMessageContaining("not ChoiceChannelCredentials");
  }

  private static CatalogGrpc.CatalogBlockingStub connectAsUser(String user) {
    return CatalogGrpc.newBlockingStub(
        cluster.buildChannel(
            cluster
                .createFrontChannelBuilder("catalog")
                .intercept(
                    MetadataUtils.newAttachHeadersInterceptor(
                        Exchange.createMetadata("user", user)))));
  }

  private static void waitForHit(ScriptedCatalog server, Supplier<Product> call) {
    StoreCluster.waitUntil(
        () -> {
          int runCount = server.runCount.get();
          return call.get() != null && server.runCount.get() == runCount;
        });
  }

  private static void assertNeverHits(String id) {
    int runCount = cluster.front.runCount.get();
    for (int index = 0; index < 5; index++) {
      assertThat(front.getProduct(createRequest(id))).isNotNull();
    }
    assertThat(cluster.front.runCount).hasValue(runCount + 5);
  }
}
