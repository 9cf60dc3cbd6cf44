package com.acme.shop;

import static com.acme.shop.EchoInterceptor.createKey;
import static com.acme.shop.ScriptedCatalog.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.config.Address;
import dev.pulsecache.store.StoreCluster;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares each way through the cache with plain gRPC. */
@Timeout(180)
class TransparencyTest {
  record Route(String name, Channel channel, ScriptedCatalog server) {
    @Override
    public String toString() {
      return name;
    }
  }

  private static final String TRACEPARENT = "00-" + "a".repeat(32) + "-" + "b".repeat(16) + "-01";

  @AutoClose static TestCluster cluster;
  static Channel plainChannel;
  static List<Route> routes;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, "catalog");
    plainChannel = cluster.connect(cluster.plainAddress);
    routes =
        List.of(
            new Route("client to Java", cluster.connect(cluster.catalogAddress), cluster.catalog),
            new Route("Java to Java", cluster.connectFromFront("catalog"), cluster.catalog),
            new Route("sidecar to Java", cluster.connectThroughSidecar("catalog"), cluster.catalog),
            new Route(
                "client to sidecar", cluster.connect(cluster.sidecarAddress), cluster.proxied),
            new Route("Java to sidecar", cluster.connectFromFront("proxied"), cluster.proxied),
            new Route(
                "sidecar to sidecar", cluster.connectThroughSidecar("proxied"), cluster.proxied));
  }

  @ParameterizedTest
  @FieldSource("routes")
  void keepsStatusAndTrailers(Route route) {
    for (int code = 1; code <= 16; code++) {
      assertSameAsPlain(route, createRequest("status/" + code), CallOptions.DEFAULT, "echo", "a");
    }
    assertSameAsPlain(route, createRequest("throw"), CallOptions.DEFAULT);
    assertSameAsPlain(route, createRequest("thread"), CallOptions.DEFAULT);
    assertSameAsPlain(route, createRequest("echo/"), CallOptions.DEFAULT, "user", "blocked");
    assertThat(Exchange.fetch(route.channel, "empty").status.join().isOk()).isFalse();
  }

  @ParameterizedTest
  @FieldSource("routes")
  void keepsMetadata(Route route) {
    ProductRequest request = createRequest("echo/");
    assertSameAsPlain(
        route, request, CallOptions.DEFAULT, "echo", "b", "echo", "a: ,b", "echo", "");
    assertSameAsPlain(
        route,
        request,
        CallOptions.DEFAULT,
        "echo-bin",
        "\0\r\n\u00ff",
        "echo-bin",
        "",
        "echo.x",
        "1");
    assertSameAsPlain(route, request, CallOptions.DEFAULT, "echo", "x".repeat(7000));
  }

  @ParameterizedTest
  @FieldSource("routes")
  void keepsMetadataWhoseNameHttpUses(Route route) {
    for (String name : List.of("date", "trailer", "expect", "proxy-authorization")) {
      assertSameAsPlain(
          route,
          createRequest("echo/"),
          CallOptions.DEFAULT,
          name,
          "a",
          "copy",
          name,
          "send",
          name);
    }
  }

  @ParameterizedTest
  @FieldSource("routes")
  void keepsUserAgent(Route route) {
    assertSameAsPlain(route, createRequest("echo/"), CallOptions.DEFAULT, "copy", "user-agent");
  }

  @Test
  void keepsUserAgentAndAuthorityOfChannel() {
    Channel channel =
        cluster.buildChannel(cluster.createFrontChannelBuilder("catalog").userAgent("wholesale"));
    Exchange exchange =
        Exchange.fetch(channel, "echo/", "copy", "user-agent", "copy-authority", "");

    assertThat(exchange.trailers.get(createKey("seen-user-agent")))
        .startsWith("wholesale grpc-java-netty/");
    assertThat(exchange.trailers.get(createKey("seen-authority"))).isEqualTo(channel.authority());
  }

  /** Brave reads baggage only beside a trace. */
  @ParameterizedTest
  @FieldSource("routes")
  void sendsTraceBesideBaggage(Route route) {
    Exchange exchange =
        Exchange.fetch(
            route.channel,
            "echo/",
            "traceparent",
            TRACEPARENT,
            "baggage",
            "tenant=north",
            "copy",
            "baggage",
            "copy",
            "traceparent");

    assertThat(exchange.trailers.get(createKey("seen-baggage"))).isEqualTo("tenant=north");
    assertThat(exchange.trailers.get(createKey("seen-traceparent"))).matches("00-0+1-0+1-00");
  }

  @Test
  @ExpectedToFail(
      value = "A cacheable method does not see the ids of its request and its trace",
      withExceptions = AssertionError.class)
  void keepsRequestId() {
    assertSameAsPlain(
        routes.getFirst(),
        createRequest("echo/"),
        CallOptions.DEFAULT,
        "x-request-id",
        "7",
        "copy",
        "x-request-id");
  }

  @Test
  void replacesForwardedAddressAtEntrySidecar() {
    Channel channel = cluster.connect(cluster.sidecarAddress);
    Exchange exchange =
        Exchange.fetch(channel, "echo/", "x-forwarded-for", "10.0.0.1", "copy", "x-forwarded-for");

    assertThat(exchange.trailers.get(createKey("seen-x-forwarded-for")))
        .isEqualTo("192.0.0.8, 127.0.0.1");
  }

  /** grpc-js decodes the message with {@code decodeURI}, which keeps the escapes of delimiters. */
  @Test
  void escapesStatusMessageAsGrpcDoes() {
    assertThat(GrpcMessages.encodeStatusMessage(" id=-1, see a/b?c#d: 100% \u00e9\n "))
        .isEqualTo("%20id=-1, see a/b?c#d: 100%25 %C3%A9%0A%20");
  }

  @ParameterizedTest
  @FieldSource("routes")
  void keepsUnknownFieldsAndCompressedMessages(Route route) {
    var field = UnknownFieldSet.Field.newBuilder().addVarint(42).build();
    ProductRequest request =
        createRequest("echo/").toBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(99, field).build())
            .build();
    assertSameAsPlain(route, request, CallOptions.DEFAULT);
    assertSameAsPlain(route, request, CallOptions.DEFAULT.withCompression("gzip"));
  }

  @ParameterizedTest
  @FieldSource("routes")
  void keepsSizeLimits(Route route) {
    CallOptions unlimited = CallOptions.DEFAULT.withMaxInboundMessageSize(Integer.MAX_VALUE);
    assertSameAsPlain(route, createPaddedRequest(1 << 20), CallOptions.DEFAULT);
    assertSameAsPlain(route, createRequest("large/" + (9 << 20)), unlimited);
    assertSameAsPlain(route, createRequest("large/" + (5 << 20)), CallOptions.DEFAULT);
    assertSameAsPlain(
        route, createRequest("large/100"), CallOptions.DEFAULT.withMaxInboundMessageSize(50));
    assertSameCode(
        route, createPaddedRequest(100), CallOptions.DEFAULT.withMaxOutboundMessageSize(50));
    assertSameCode(route, createPaddedRequest(5 << 20), CallOptions.DEFAULT);
    // grpc-java reports a message that exceeds the limit only after decompression as UNKNOWN.
    assertThat(
            fetchCode(
                route.channel,
                createPaddedRequest(5 << 20),
                CallOptions.DEFAULT.withCompression("gzip")))
        .isIn(Status.Code.UNKNOWN, Status.Code.RESOURCE_EXHAUSTED);
    assertSameCode(route, createPaddedRequest(9 << 20), CallOptions.DEFAULT);
    assertThat(Exchange.fetch(route.channel, "echo/", "big", "x".repeat(9000)).status.join().isOk())
        .isFalse();
  }

  @ParameterizedTest
  @FieldSource("routes")
  void passesDeadlineToServer(Route route) throws Exception {
    route.server.waitingCalls.clear();
    for (long timeoutMs = 100; route.server.waitingCalls.isEmpty(); timeoutMs *= 2) {
      CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeoutMs, TimeUnit.MILLISECONDS);
      var exchange =
          new Exchange(route.channel, createRequest("wait/" + route), new Metadata(), options);
      assertThat(exchange.status.join().getCode()).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
    }
    Context serverContext = route.server.waitingCalls.take();
    assertThat(serverContext.getDeadline().timeRemaining(TimeUnit.SECONDS)).isLessThan(30);
    StoreCluster.waitUntil(serverContext::isCancelled);

    CallOptions expired = CallOptions.DEFAULT.withDeadlineAfter(-1, TimeUnit.SECONDS);
    assertSameCode(route, createRequest("echo/"), expired);
  }

  @ParameterizedTest
  @FieldSource("routes")
  void endsCancelledCallAtOnce(Route route) throws Exception {
    route.server.waitingCalls.clear();
    Context.CancellableContext context = Context.current().withCancellation();
    ProductRequest request = createRequest("wait/cancelled " + route);
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(2, TimeUnit.SECONDS);
    Exchange byContext =
        context.call(() -> new Exchange(route.channel, request, new Metadata(), options));
    context.cancel(null);
    var byCall = new Exchange(route.channel, request, new Metadata(), options);
    byCall.call.cancel("not needed", null);
    assertThat(byContext.status.join().getCode()).isEqualTo(Status.Code.CANCELLED);
    assertThat(byCall.status.join().getDescription()).isEqualTo("not needed");
  }

  @ParameterizedTest
  @FieldSource("routes")
  void passesCancellationToServer(Route route) throws Exception {
    route.server.waitingCalls.clear();
    Exchange exchange = startCall(route.channel, "wait/awaited " + route);
    Context serverContext = takeContext(route.server);
    exchange.call.cancel("not needed", null);
    awaitCancellation(serverContext);
  }

  @Test
  void passesCancellationDownChain() throws Exception {
    cluster.catalog.waitingCalls.clear();
    for (Address entry : List.of(cluster.frontAddress, cluster.sidecarAddress)) {
      Exchange exchange = startCall(cluster.connect(entry), "call/wait/below " + entry);
      Context serverContext = takeContext(cluster.catalog);
      exchange.call.cancel("not needed", null);
      awaitCancellation(serverContext);
    }
  }

  private static Exchange startCall(Channel channel, String id) {
    return new Exchange(channel, createRequest(id), new Metadata(), CallOptions.DEFAULT);
  }

  /** Skips the calls of other tests, which have shorter deadlines or none. */
  private static Context takeContext(ScriptedCatalog server) throws InterruptedException {
    Context context = server.waitingCalls.take();
    Deadline deadline = context.getDeadline();
    return deadline != null && deadline.timeRemaining(TimeUnit.SECONDS) > 10
        ? context
        : takeContext(server);
  }

  private static void awaitCancellation(Context serverContext) throws Exception {
    StoreCluster.waitUntil(serverContext::isCancelled);
    assertThat(Contexts.statusFromCancelled(serverContext).getCode())
        .isEqualTo(Status.Code.CANCELLED);
    assertThat(serverContext.getDeadline().isExpired()).isFalse();
  }

  @ParameterizedTest
  @FieldSource("routes")
  void forwardsStreamsAndTheirCancellation(Route route) throws Exception {
    var call = CatalogGrpc.newBlockingV2Stub(route.channel).echoProducts();
    for (int index = 0; index < 8; index++) {
      Product product =
          Product.newBuilder().setImage(ByteString.copyFrom(new byte[index << 18])).build();
      call.write(product);
      assertThat(call.read()).isEqualTo(product);
    }
    call.halfClose();
    assertThat(call.read()).isNull();

    route.server.waitingCalls.clear();
    var cancelled = CatalogGrpc.newBlockingV2Stub(route.channel).echoProducts();
    cancelled.write(Product.getDefaultInstance());
    assertThat(cancelled.read()).isNotNull();
    cancelled.cancel("not needed", null);
    StoreCluster.waitUntil(
        () ->
            route.server.waitingCalls.stream()
                .anyMatch(context -> context.getDeadline() == null && context.isCancelled()));
  }

  @ParameterizedTest
  @FieldSource("routes")
  void forwardsHealthChecksAndReflection(Route route) throws Exception {
    assertThat(
            HealthGrpc.newBlockingStub(route.channel)
                .check(HealthCheckRequest.getDefaultInstance())
                .getStatus())
        .isEqualTo(HealthCheckResponse.ServingStatus.SERVING);
    var call = ServerReflectionGrpc.newBlockingV2Stub(route.channel).serverReflectionInfo();
    call.write(
        ServerReflectionRequest.newBuilder()
            .setFileContainingSymbol("shop.Catalog.GetProduct")
            .build());
    assertThat(call.read().getFileDescriptorResponse().getFileDescriptorProtoList())
        .containsExactly(Shop.getDescriptor().toProto().toByteString());
    call.halfClose();
  }

  private static ProductRequest createPaddedRequest(int byteCount) {
    return createRequest("echo/").toBuilder()
        .setPadding(ByteString.copyFrom(new byte[byteCount]))
        .build();
  }

  private static void assertSameCode(Route route, ProductRequest request, CallOptions options) {
    Status.Code expected = fetchCode(plainChannel, request, options);
    assertThat(expected).isNotEqualTo(Status.Code.OK);
    assertThat(fetchCode(route.channel, request, options)).isEqualTo(expected);
  }

  private static Status.Code fetchCode(
      Channel channel, ProductRequest request, CallOptions options) {
    try {
      return new Exchange(channel, request, new Metadata(), options).status.join().getCode();
    } catch (RuntimeException e) {
      return Status.fromThrowable(e).getCode();
    }
  }

  /** The repetitions may hit. */
  private static void assertSameAsPlain(
      Route route, ProductRequest request, CallOptions options, String... metadata) {
    List<List<Object>> observations =
        Stream.of(plainChannel, route.channel, route.channel)
            .map(
                channel ->
                    new Exchange(channel, request, Exchange.createMetadata(metadata), options))
            .map(TransparencyTest::describeExchange)
            .toList();
    assertThat(observations).as(request.getId()).containsOnly(observations.getFirst());
  }

  private static List<Object> describeExchange(Exchange exchange) {
    Status status = exchange.status.join();
    return List.of(
        status.getCode(),
        "" + status.getDescription(),
        exchange.headers == null ? "no headers" : describeMetadata(exchange.headers),
        exchange.products.stream().map(product -> product.toByteString().hashCode()).toList(),
        describeMetadata(exchange.trailers));
  }

  /** Omits what the entry adds, and the compression, which is a property of a hop. */
  private static Map<String, List<String>> describeMetadata(Metadata metadata) {
    Map<String, List<String>> valuesByName = new TreeMap<>();
    for (String name : metadata.keys()) {
      List<String> values = new ArrayList<>();
      if (name.endsWith("-bin")) {
        metadata
            .getAll(Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER))
            .forEach(bytes -> values.add(HexFormat.of().formatHex(bytes)));
      } else {
        metadata.getAll(EchoInterceptor.createKey(name)).forEach(values::add);
      }
      valuesByName.put(name, values);
    }
    valuesByName
        .keySet()
        .removeAll(List.of("cache-status", "grpc-encoding", "grpc-accept-encoding"));
    return valuesByName;
  }
}
