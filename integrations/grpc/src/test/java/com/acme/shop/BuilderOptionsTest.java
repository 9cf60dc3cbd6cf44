package com.acme.shop;

import static com.acme.shop.ScriptedCatalog.createRequest;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.grpc.PulseGrpc;
import dev.pulsecache.transport.DevelopmentCertificates;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientStreamTracer;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.ServerTransportFilter;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cacheable call honors an option of its server, its channel or its stub, or is plain gRPC. */
@Timeout(180)
class BuilderOptionsTest {
  private static final String TRUST_SETTING = "{trust_cluster_certificates: true}";

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  @TempDir Path directory;
  private TlsConfig files;
  private Address address;
  private PulseGrpc catalogPulse;
  private PulseGrpc frontPulse;
  private ScriptedCatalog catalog;

  /** Takes the user from the address of the client, as an allowlist does. */
  private static final class PeerInterceptor implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      String user = "" + call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
      return Contexts.interceptCall(
          Context.current().withValue(EchoInterceptor.USER, user), call, headers, next);
    }
  }

  @BeforeEach
  void createCertificates() throws Exception {
    files =
        DevelopmentCertificates.createFiles(directory.resolve("tls"), "shop", List.of("127.0.0.1"));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void keepsCheckOfClientCertificateBesideLinksWithTls() throws IOException {
    startInstances("{cacheable: [shop.Catalog/GetListedProduct]}", /* hasTls= */ true);
    assertRequiresClientCertificate();
  }

  @Test
  void keepsCheckOfClientCertificateBesidePlaintextLinks() throws IOException {
    startInstances(TRUST_SETTING, /* hasTls= */ false);
    assertRequiresClientCertificate();
  }

  private void assertRequiresClientCertificate() throws IOException {
    startServer(createMutualTlsCredentials(), builder -> builder);
    var credentials =
        TlsChannelCredentials.newBuilder().trustManager(files.trustedCertificatesFile().toFile());
    ManagedChannel anonymous = connect(credentials.build(), builder -> builder);
    credentials.keyManager(files.certificateFile().toFile(), files.privateKeyFile().toFile());
    ManagedChannel authenticated = connect(credentials.build(), builder -> builder);

    for (int index = 0; index < 3; index++) {
      assertThat(fetchUser(authenticated, CallOptions.DEFAULT)).isEqualTo("anonymous");
      assertThatThrownBy(() -> fetchUser(anonymous, CallOptions.DEFAULT))
          .hasMessageStartingWith("UNAVAILABLE");
    }
    assertThat(catalog.runCount).hasValue(3);
  }

  @Test
  void cachesServerThatTrustsClusterCertificates() throws IOException {
    startInstances(TRUST_SETTING, /* hasTls= */ true);
    startServer(createMutualTlsCredentials(), builder -> builder);
    waitForHit(connect(TlsChannelCredentials.create(), builder -> builder));
  }

  @Test
  void cachesWithOptionsOfConnectionsAndThreads() throws IOException {
    startPlaintextServer(
        builder ->
            builder
                .executor(Thread::startVirtualThread)
                .keepAliveTime(1, TimeUnit.HOURS)
                .maxInboundMessageSize(1000));
    waitForHit(
        connect(
            builder ->
                builder
                    .userAgent("wholesale")
                    .executor(Thread::startVirtualThread)
                    .keepAliveTime(1, TimeUnit.HOURS)
                    .defaultServiceConfig(
                        Map.of("loadBalancingConfig", List.of(Map.of("round_robin", Map.of()))))));
  }

  @Test
  void keepsTransportFilterOfServer() throws IOException {
    var filter =
        new ServerTransportFilter() {
          @Override
          public Attributes transportReady(Attributes attributes) {
            throw new IllegalStateException("the test refuses every connection");
          }
        };
    startPlaintextServer(builder -> builder.addTransportFilter(filter));
    ManagedChannel channel = connect(builder -> builder);

    assertThatThrownBy(() -> fetchUser(channel, CallOptions.DEFAULT))
        .isInstanceOf(StatusRuntimeException.class);
    assertThat(catalog.runCount).hasValue(0);
  }

  @Test
  void keepsStreamTracerOfServer() throws IOException {
    var factory =
        new ServerStreamTracer.Factory() {
          @Override
          public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
            headers.put(EchoInterceptor.USER_HEADER, "ann");
            return new ServerStreamTracer() {};
          }
        };
    startPlaintextServer(builder -> builder.addStreamTracerFactory(factory));
    assertThat(fetchUser(connect(builder -> builder), CallOptions.DEFAULT)).isEqualTo("ann");
  }

  @Test
  void keepsStreamTracerOfCall() throws IOException {
    var factory =
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            headers.put(EchoInterceptor.USER_HEADER, "ann");
            return new ClientStreamTracer() {};
          }
        };
    startPlaintextServer(builder -> builder);
    CallOptions options = CallOptions.DEFAULT.withStreamTracerFactory(factory);
    assertThat(fetchUser(connect(builder -> builder), options)).isEqualTo("ann");
  }

  @Test
  void givesInterceptorItsPeer() throws IOException {
    startInstances("{}", /* hasTls= */ false);
    startServer(
        catalogPulse
            .newServerBuilder(address.toSocketAddress(), InsecureServerCredentials.create())
            .intercept(new PeerInterceptor()));
    ManagedChannel channel = connect(builder -> builder);
    for (int index = 0; index < 3; index++) {
      assertThat(fetchUser(channel, CallOptions.DEFAULT)).startsWith("/127.0.0.1:");
    }
    assertThat(catalog.runCount).hasValue(3);
  }

  @Test
  void keepsMethodConfigOfChannel() throws IOException {
    startPlaintextServer(builder -> builder);
    Map<String, ?> method = Map.of("name", List.of(Map.of()), "maxResponseMessageBytes", 1.0);
    ManagedChannel channel =
        connect(builder -> builder.defaultServiceConfig(Map.of("methodConfig", List.of(method))));
    assertThatThrownBy(() -> fetchUser(channel, CallOptions.DEFAULT))
        .hasMessageStartingWith("RESOURCE_EXHAUSTED");
  }

  /** On the event loop, the callback's own call could never complete. */
  @Test
  void runsCallbackOfDirectExecutorOutsideEventLoop() throws Exception {
    startPlaintextServer(builder -> builder);
    ManagedChannel channel = connect(builder -> builder.executor(Runnable::run));
    var threadName = new CompletableFuture<String>();
    var response =
        CatalogGrpc.newFutureStub(channel)
            .withDeadlineAfter(1, TimeUnit.SECONDS)
            .getProduct(createRequest("wait/"));
    response.addListener(
        () -> threadName.complete(Thread.currentThread().getName()), Runnable::run);

    assertThat(threadName.get()).doesNotStartWith("pulse-");
  }

  @Test
  void includesCallsOnLinksInShutdown() throws Exception {
    startPlaintextServer(builder -> builder);
    ManagedChannel channel = connect(builder -> builder);
    var response = CatalogGrpc.newFutureStub(channel).getProduct(createRequest("wait/"));
    var _ = catalog.waitingCalls.take();

    assertThat(channel.shutdown().awaitTermination(100, TimeUnit.MILLISECONDS)).isFalse();
    assertThat(channel.shutdownNow().awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    assertThatThrownBy(response::get).hasMessageContaining("UNAVAILABLE: Channel shutdownNow");
  }

  private void startInstances(String grpcSettings, boolean hasTls) throws IOException {
    address = PortAllocator.allocateAddress();
    String tls =
        "{tls: {certificate: %s, private_key: %s, trusted_certificates: %s}}"
            .formatted(
                files.certificateFile(), files.privateKeyFile(), files.trustedCertificatesFile());
    Path clusterFile = directory.resolve("cluster.yaml");
    Files.writeString(
        clusterFile,
        """
        name: shop
        request_timeout: 60s
        audit_sample_rate: 0
        store: {shards: 0}
        security: %s
        services:
          front: {instances: [%s]}
          catalog: {instances: [%s], grpc: %s}
        """
            .formatted(
                hasTls ? tls : "{}",
                describeInstance("front-0"),
                describeInstance("catalog-0"),
                grpcSettings));
    catalogPulse = PulseGrpc.start(TestCluster.class, clusterFile, "catalog-0");
    resources.push(catalogPulse);
    frontPulse = PulseGrpc.start(TestCluster.class, clusterFile, "front-0");
    resources.push(frontPulse);
  }

  private static String describeInstance(String id) throws IOException {
    return "{id: %s, link: \"%s\", admin: \"%s\"}"
        .formatted(id, PortAllocator.allocateAddress(), PortAllocator.allocateAddress());
  }

  private ServerCredentials createMutualTlsCredentials() throws IOException {
    return TlsServerCredentials.newBuilder()
        .keyManager(files.certificateFile().toFile(), files.privateKeyFile().toFile())
        .trustManager(files.trustedCertificatesFile().toFile())
        .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
        .build();
  }

  private void startPlaintextServer(UnaryOperator<ServerBuilder<?>> customizer) throws IOException {
    startInstances("{}", /* hasTls= */ false);
    startServer(InsecureServerCredentials.create(), customizer);
  }

  private void startServer(
      ServerCredentials credentials, UnaryOperator<ServerBuilder<?>> customizer)
      throws IOException {
    startServer(
        customizer
            .apply(catalogPulse.newServerBuilder(address.toSocketAddress(), credentials))
            .intercept(new EchoInterceptor()));
  }

  private void startServer(ServerBuilder<?> builder) throws IOException {
    ManagedChannel callee =
        catalogPulse
            .newChannelBuilder("front", address.toString(), InsecureChannelCredentials.create())
            .build();
    resources.push(callee::shutdownNow);
    catalog = new ScriptedCatalog(catalogPulse, callee, callee);
    Server server = builder.addService(catalog).build().start();
    resources.push(() -> server.shutdownNow().awaitTermination());
  }

  private ManagedChannel connect(UnaryOperator<ManagedChannelBuilder<?>> customizer) {
    return connect(InsecureChannelCredentials.create(), customizer);
  }

  private ManagedChannel connect(
      ChannelCredentials credentials, UnaryOperator<ManagedChannelBuilder<?>> customizer) {
    ManagedChannel channel =
        customizer
            .apply(frontPulse.newChannelBuilder("catalog", address.toString(), credentials))
            .build();
    resources.push(channel::shutdownNow);
    return channel;
  }

  private void waitForHit(ManagedChannel channel) {
    waitUntil(
        () -> {
          int previousCount = catalog.runCount.get();
          return fetchUser(channel, CallOptions.DEFAULT).equals("anonymous")
              && catalog.runCount.get() == previousCount;
        });
  }

  private static String fetchUser(ManagedChannel channel, CallOptions options) {
    return ClientCalls.blockingUnaryCall(
            channel, CatalogGrpc.getGetProductMethod(), options, createRequest("user/"))
        .getId();
  }
}
