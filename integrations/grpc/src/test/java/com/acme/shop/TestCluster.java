package com.acme.shop;

import static dev.pulsecache.config.PortAllocator.allocateAddress;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.grpc.PulseGrpc;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.sidecar.Sidecar;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.transport.EpollLoop;
import io.grpc.Channel;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/**
 * The chain "front" (Java), "proxied" (a sidecar), "catalog" (Java), on real sockets, with a store.
 * Each runs a {@link ScriptedCatalog}, and "front" also calls "catalog" directly.
 */
final class TestCluster implements AutoCloseable {
  private static final String LISTED_METHOD = "shop.Catalog/GetListedProduct";

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final Address versionAddress = allocateAddress();
  final Address frontAddress = allocateAddress();
  final Address catalogAddress = allocateAddress();
  final Address applicationAddress = allocateAddress();
  final Address sidecarAddress = allocateAddress();
  final Address proxyAddress = allocateAddress();
  final Address plainAddress = allocateAddress();
  final SidecarClient sidecarClient = new SidecarClient();
  final Path clusterFile;
  final PulseGrpc frontPulse;
  final PulseGrpc catalogPulse;
  final Sidecar sidecar;
  final ScriptedCatalog front;
  final ScriptedCatalog proxied;
  final ScriptedCatalog catalog;
  final ScriptedCatalog plain;
  Server application;

  /** {@code frontCallee} is the service that the stubs of "front" call. */
  TestCluster(Path directory, String frontCallee) throws Exception {
    this(directory, frontCallee, "60s");
  }

  TestCluster(Path directory, String frontCallee, String requestTimeout) throws Exception {
    var store =
        addResource(new StoreCluster(directory, 1, Map.of(), Map.of("lease", Map.of()), _ -> {}));
    clusterFile = directory.resolve("cluster.yaml");
    ClusterFile file = createClusterFile(store.getConfig().getProcesses(), requestTimeout);
    file.write(clusterFile);
    ClusterConfig config = file.getConfig();
    Channel plainChannel = connect(plainAddress);

    catalogPulse = addResource(PulseGrpc.start(TestCluster.class, clusterFile, "catalog-0"));
    catalog = new ScriptedCatalog(catalogPulse, plainChannel, plainChannel);
    startServer(createServerBuilder(catalogPulse, catalogAddress), catalog);
    plain = new ScriptedCatalog(catalogPulse, plainChannel, plainChannel);
    startServer(createServerBuilder(plainAddress), plain);

    proxied = new ScriptedCatalog(catalogPulse, connectThroughSidecar("catalog"), plainChannel);
    startApplication();
    var instance = (InstanceConfig) config.getProcess("proxied-0");
    sidecar =
        addResource(
            new Sidecar(
                addResource(new EpollLoop("proxied-0")), config, instance, NodeOptions.DEFAULT));

    frontPulse = addResource(PulseGrpc.start(TestCluster.class, clusterFile, "front-0"));
    front = new ScriptedCatalog(frontPulse, connectFromFront(frontCallee), plainChannel);
    startServer(createServerBuilder(frontPulse, frontAddress), front);
  }

  private ClusterFile createClusterFile(List<ProcessConfig> replicas, String requestTimeout)
      throws IOException {
    List<ProcessConfig> processes = new ArrayList<>(replicas);
    for (String name : List.of("front", "catalog", "proxied")) {
      Address entry = name.equals("proxied") ? sidecarAddress : null;
      processes.add(
          new InstanceConfig(name + "-0", name, allocateAddress(), allocateAddress(), entry));
    }
    return ClusterFile.parse(
            """
            request_timeout: %7$s
            audit_sample_rate: 0
            services:
              front: {}
              catalog:
                grpc: {cacheable: [%1$s], ignored_metadata: [Echo-Ignored], address: "%2$s"}
              proxied:
                entry: true
                grpc: {cacheable: [%1$s], address: "%3$s"}
                sidecar: {application_port: %4$d, proxy_port: %5$d, grpc_proxy_port: %6$d}
            """
                .formatted(
                    LISTED_METHOD,
                    catalogAddress,
                    applicationAddress,
                    applicationAddress.port(),
                    versionAddress.port(),
                    proxyAddress.port(),
                    requestTimeout))
        .withProcesses(processes);
  }

  void startApplication() throws IOException {
    application =
        startServer(createServerBuilder(applicationAddress).intercept(sidecarClient), proxied);
  }

  void declareVersion(String version) throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("http://" + versionAddress + "/version/" + version))
              .PUT(HttpRequest.BodyPublishers.noBody())
              .build();
      assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
          .isEqualTo(200);
    }
  }

  private static ServerBuilder<?> createServerBuilder(Address address) {
    return NettyServerBuilder.forAddress(address.toSocketAddress());
  }

  private static ServerBuilder<?> createServerBuilder(PulseGrpc pulse, Address address) {
    return pulse.newServerBuilder(address.toSocketAddress(), InsecureServerCredentials.create());
  }

  private Server startServer(ServerBuilder<?> builder, ScriptedCatalog service) throws IOException {
    Server server =
        builder
            .addService(service)
            .addService(new HealthStatusManager().getHealthService())
            .addService(ProtoReflectionServiceV1.newInstance())
            .intercept(new EchoInterceptor())
            .build()
            .start();
    resources.push(() -> server.shutdownNow().awaitTermination());
    return server;
  }

  static ManagedChannelBuilder<?> createChannelBuilder(Address address) {
    return ManagedChannelBuilder.forAddress(address.host(), address.port()).usePlaintext();
  }

  Channel connect(Address address) {
    return buildChannel(createChannelBuilder(address));
  }

  Channel connectFromFront(String service) {
    return buildChannel(createFrontChannelBuilder(service));
  }

  ManagedChannelBuilder<?> createFrontChannelBuilder(String service) {
    Address address = service.equals("catalog") ? catalogAddress : sidecarAddress;
    return frontPulse.newChannelBuilder(
        service, address.toString(), InsecureChannelCredentials.create());
  }

  Channel connectThroughSidecar(String service) {
    return buildChannel(
        createChannelBuilder(proxyAddress).overrideAuthority(service).intercept(sidecarClient));
  }

  Channel buildChannel(ManagedChannelBuilder<?> builder) {
    ManagedChannel channel = builder.build();
    resources.push(channel::shutdownNow);
    return channel;
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }
}
