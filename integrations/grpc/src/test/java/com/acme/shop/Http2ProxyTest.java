package com.acme.shop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.sidecar.http2.Http2Client;
import dev.pulsecache.sidecar.http2.Http2Server;
import dev.pulsecache.sidecar.http2.StreamBudget;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.DevelopmentCertificates;
import dev.pulsecache.transport.EpollLoop;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCredentials;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The sidecar's HTTP/2 between a client and a server of grpc-java. */
@Timeout(120)
class Http2ProxyTest {
  private static final Product LARGE_PRODUCT =
      Product.newBuilder().setImage(ByteString.copyFrom(new byte[2 << 20])).build();

  private static final Product REFUSED_PRODUCT =
      Product.newBuilder().setImage(ByteString.copyFromUtf8("refused")).build();

  private static TlsConfig files;
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private final AtomicInteger cancelledCount = new AtomicInteger();

  private Consumer<NettyServerBuilder> serverCustomizer = _ -> {};
  private UnaryOperator<Integer> portMapper = port -> port;
  private Http2Server proxyServer;
  private Address proxyAddress;

  private final class EchoService extends CatalogGrpc.CatalogImplBase {
    @Override
    public void putProduct(Product product, StreamObserver<Product> observer) {
      if (product.equals(REFUSED_PRODUCT)) {
        observer.onError(
            Status.INVALID_ARGUMENT.withDescription("x".repeat(1 << 20)).asException());
        return;
      }
      observer.onNext(product);
      observer.onCompleted();
    }

    @Override
    public StreamObserver<Product> echoProducts(StreamObserver<Product> observer) {
      ((ServerCallStreamObserver<Product>) observer)
          .setOnCancelHandler(cancelledCount::incrementAndGet);
      observer.onNext(LARGE_PRODUCT);
      return observer;
    }
  }

  @BeforeAll
  static void createCertificates(@TempDir Path directory) throws Exception {
    files = DevelopmentCertificates.createFiles(directory, "shop", List.of("127.0.0.1"));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void resetsUnreadStreamsAboveBudget() throws Exception {
    Address proxy =
        startProxy(
            ChannelFactory.LOOPBACK, InsecureServerCredentials.create(), new StreamBudget(2 << 20));
    // By default, grpc-java would raise its windows until it has buffered every message itself.
    ManagedChannel slowChannel =
        NettyChannelBuilder.forTarget(proxy.toString())
            .usePlaintext()
            .flowControlWindow(64 << 10)
            .build();
    resources.push(slowChannel::shutdownNow);
    Queue<Status.Code> codes = new ConcurrentLinkedQueue<>();
    List<ClientCall<Product, Product>> calls =
        Stream.generate(
                () -> slowChannel.newCall(CatalogGrpc.getEchoProductsMethod(), CallOptions.DEFAULT))
            .limit(64)
            .toList();
    for (ClientCall<Product, Product> call : calls) {
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onClose(Status status, Metadata trailers) {
              codes.add(status.getCode());
            }
          },
          new Metadata());
    }
    // Each stream that remains holds its window of 256 KiB, or at least half of it.
    StoreCluster.waitUntil(() -> cancelledCount.get() >= 48);
    calls.forEach(call -> call.request(1)); // grpc-java reports a status only after earlier data.
    StoreCluster.waitUntil(() -> codes.contains(Status.Code.RESOURCE_EXHAUSTED));
    slowChannel.shutdownNow();

    // Passing ten times the budget leaks no charge.
    var stub = CatalogGrpc.newBlockingStub(connect(proxy, InsecureChannelCredentials.create()));
    var call = CatalogGrpc.newBlockingV2Stub(stub.getChannel()).echoProducts();
    assertThat(call.read()).isEqualTo(LARGE_PRODUCT);
    for (int index = 0; index < 5; index++) {
      call.write(LARGE_PRODUCT);
      assertThat(call.read()).isEqualTo(LARGE_PRODUCT);
    }
    for (int index = 0; index < 1000; index++) {
      stub.putProduct(Product.getDefaultInstance());
    }
  }

  @Test
  void callsDoNotWaitForStreamsAtTheServersLimit() throws Exception {
    serverCustomizer = builder -> builder.maxConcurrentCallsPerConnection(2);
    ManagedChannel channel = startPlaintextProxy();
    for (int index = 1; index <= 5; index++) {
      assertThat(CatalogGrpc.newBlockingV2Stub(channel).echoProducts().read())
          .isEqualTo(LARGE_PRODUCT);
      assertThat(putEmptyProduct(channel, 20)).isEqualTo(Status.Code.OK);
    }
  }

  @Test
  void largeStatusFailsNoOtherClient() throws Exception {
    ManagedChannel channel = startPlaintextProxy();
    ManagedChannel otherChannel = connect(proxyAddress, InsecureChannelCredentials.create());
    var stream = CatalogGrpc.newBlockingV2Stub(otherChannel).echoProducts();
    assertThat(stream.read()).isEqualTo(LARGE_PRODUCT);

    assertThatThrownBy(
            () ->
                CatalogGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(20, SECONDS)
                    .putProduct(REFUSED_PRODUCT))
        .hasMessageStartingWith("INTERNAL");

    stream.write(LARGE_PRODUCT);
    assertThat(stream.read()).isEqualTo(LARGE_PRODUCT);
  }

  @Test
  void metadataAboveTheServersLimitIsNoOutage() throws Exception {
    ManagedChannel channel = startPlaintextProxy();
    var metadata = new Metadata();
    metadata.put(Metadata.Key.of("token", Metadata.ASCII_STRING_MARSHALLER), "x".repeat(20_000));

    assertThat(
            putEmptyProduct(
                ClientInterceptors.intercept(
                    channel, MetadataUtils.newAttachHeadersInterceptor(metadata)),
                20))
        .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void leavesAConnectionThatHasFallenSilent() throws Exception {
    var balancer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    resources.push(balancer);
    portMapper =
        port -> {
          Thread.startVirtualThread(() -> relayAllButFirstConnection(balancer, port));
          return balancer.getLocalPort();
        };
    ManagedChannel channel = startPlaintextProxy();

    assertThat(putEmptyProduct(channel, 3)).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
    StoreCluster.waitUntil(() -> putEmptyProduct(channel, 3) == Status.Code.OK);
  }

  private static void relayAllButFirstConnection(ServerSocket balancer, int port) {
    try (var _ = balancer.accept();
        Socket client = balancer.accept();
        var server = new Socket(balancer.getInetAddress(), port);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var _ = executor.submit(() -> server.getInputStream().transferTo(client.getOutputStream()));
      client.getInputStream().transferTo(server.getOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @RepeatedTest(5)
  void drainKeepsTheStreamsOfABusyConnection() throws Exception {
    ManagedChannel channel = startPlaintextProxy();
    var stream = CatalogGrpc.newBlockingV2Stub(channel).echoProducts();
    assertThat(stream.read()).isEqualTo(LARGE_PRODUCT);
    var answeredCount = new AtomicInteger();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 32; index++) {
        executor.execute(
            () -> {
              while (putEmptyProduct(channel, 20) == Status.Code.OK) {
                answeredCount.incrementAndGet();
              }
            });
      }
      StoreCluster.waitUntil(() -> answeredCount.get() > 500);
      var _ = proxyServer.drain();
    }

    stream.write(LARGE_PRODUCT);
    assertThat(stream.read()).isEqualTo(LARGE_PRODUCT);
  }

  private ManagedChannel startPlaintextProxy() throws IOException {
    proxyAddress =
        startProxy(ChannelFactory.LOOPBACK, InsecureServerCredentials.create(), new StreamBudget());
    return connect(proxyAddress, InsecureChannelCredentials.create());
  }

  private static Status.Code putEmptyProduct(Channel channel, int timeoutS) {
    try {
      CatalogGrpc.newBlockingStub(channel)
          .withDeadlineAfter(timeoutS, SECONDS)
          .putProduct(Product.getDefaultInstance());
      return Status.Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    }
  }

  @Test
  void requiresMutualTlsInBothDirections() throws Exception {
    Address proxy = startProxy(createFactory("require"), createServerTls(), new StreamBudget());
    assertThat(echoProduct(proxy, createClientTls().build())).isEqualTo(LARGE_PRODUCT);
    ChannelCredentials anonymous =
        TlsChannelCredentials.newBuilder()
            .trustManager(files.trustedCertificatesFile().toFile())
            .build();
    for (ChannelCredentials refused : List.of(anonymous, InsecureChannelCredentials.create())) {
      assertThatThrownBy(() -> echoProduct(proxy, refused)).hasMessageStartingWith("UNAVAILABLE");
    }
  }

  @Test
  void acceptsTlsAndPlaintextDuringChange() throws Exception {
    Address proxy =
        startProxy(createFactory("allow"), InsecureServerCredentials.create(), new StreamBudget());
    assertThat(echoProduct(proxy, createClientTls().build())).isEqualTo(LARGE_PRODUCT);
    assertThat(echoProduct(proxy, InsecureChannelCredentials.create())).isEqualTo(LARGE_PRODUCT);
  }

  private static ChannelFactory createFactory(String mode) {
    Map<String, String> tls =
        Map.of(
            "certificate", files.certificateFile().toString(),
            "private_key", files.privateKeyFile().toString(),
            "trusted_certificates", files.trustedCertificatesFile().toString(),
            "mode", mode);
    ClusterFile file =
        ClusterFile.parse("{name: shop, services: {front: {}}}")
            .withField("security", Map.of("tls", tls));
    return ChannelFactory.create(file.getConfig(), ChannelCustomizer.NONE).createHttp2Factory();
  }

  private static TlsChannelCredentials.Builder createClientTls() throws IOException {
    return TlsChannelCredentials.newBuilder()
        .keyManager(files.certificateFile().toFile(), files.privateKeyFile().toFile())
        .trustManager(files.trustedCertificatesFile().toFile());
  }

  private static ServerCredentials createServerTls() throws IOException {
    return TlsServerCredentials.newBuilder()
        .keyManager(files.certificateFile().toFile(), files.privateKeyFile().toFile())
        .trustManager(files.trustedCertificatesFile().toFile())
        .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
        .build();
  }

  private Address startProxy(
      ChannelFactory factory, ServerCredentials credentials, StreamBudget budget)
      throws IOException {
    var builder =
        NettyServerBuilder.forAddress(Address.ofLoopback(0).toSocketAddress(), credentials);
    serverCustomizer.accept(builder);
    Server server = builder.addService(new EchoService()).build().start();
    resources.push(server::shutdownNow);
    var loop = new EpollLoop("proxy");
    resources.push(loop);
    var client =
        new Http2Client(
            loop,
            factory,
            budget,
            Address.ofLoopback(portMapper.apply(server.getPort())).toSocketAddress());
    Address address = PortAllocator.allocateAddress();
    proxyServer =
        new Http2Server(
            loop,
            factory,
            budget,
            address.toSocketAddress(),
            call -> call.forward(client),
            () -> {});
    resources.push(proxyServer);
    return address;
  }

  private Product echoProduct(Address address, ChannelCredentials credentials) {
    return CatalogGrpc.newBlockingStub(connect(address, credentials)).putProduct(LARGE_PRODUCT);
  }

  private ManagedChannel connect(Address address, ChannelCredentials credentials) {
    ManagedChannel channel = Grpc.newChannelBuilder(address.toString(), credentials).build();
    resources.push(channel::shutdownNow);
    return channel;
  }
}
