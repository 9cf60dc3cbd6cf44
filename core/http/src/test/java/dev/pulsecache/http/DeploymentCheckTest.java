package dev.pulsecache.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.LinkSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Admin requests to a process whose cluster file has the same names as the client's. */
class DeploymentCheckTest {
  private final List<ProcessHost> hosts = new ArrayList<>();
  private final AtomicInteger actionCount = new AtomicInteger();
  private int addressCount;
  private final String productionFile = createClusterFile();

  DeploymentCheckTest() throws IOException {}

  @AfterEach
  void stopHosts() {
    hosts.forEach(ProcessHost::close);
  }

  @Test
  void acceptsTheSameAddressesWithoutTheStore() throws IOException {
    sendAction(productionFile, startInstance(productionFile));

    assertThat(actionCount).hasValue(1);
  }

  @Test
  void refusesAnotherClusterName() throws IOException {
    assertRefused(startInstance(productionFile.replace("shop", "staging")), "cluster staging");
  }

  @Test
  void refusesAnotherDeployment() throws IOException {
    String stagingFile = createClusterFile();
    Address staging = startInstance(stagingFile);
    assertRefused(staging, "no majority of the replicas");

    startStore(productionFile, 1);
    assertRefused(staging, "cannot identify its deployment");

    startStore(stagingFile, 2);
    assertRefused(staging, "another deployment");
  }

  @Test
  void acceptsAClientThatListsOtherLinkAddressesForTheSameStore() throws IOException {
    startStore(productionFile, 1);

    sendAction(
        productionFile.replace("link: '127.0.7.", "link: '127.0.8."),
        startInstance(productionFile));

    assertThat(actionCount).hasValue(1);
  }

  private void assertRefused(Address address, String expectedMessage) {
    assertThatThrownBy(() -> sendAction(productionFile, address))
        .hasMessageContaining(expectedMessage);
    assertThat(actionCount).hasValue(0);
  }

  private static void sendAction(String clusterFile, Address address) {
    try (var client = new AdminClient(parseConfig(clusterFile), Duration.ofMinutes(1))) {
      client.postJson(address, "/count", Map.of(), Integer.class).join();
    }
  }

  private Address startInstance(String clusterFile) throws IOException {
    AdminServer server = startHost(clusterFile).startAdminServer(Address.ofLoopback(0), () -> true);
    server.addAction("/count", _ -> actionCount.incrementAndGet());
    return Address.ofLoopback(server.getAddress().getPort());
  }

  private void startStore(String clusterFile, long storeId) throws IOException {
    List<ReplicaConfig> replicas = parseConfig(clusterFile).store().shards().getFirst().replicas();
    for (ReplicaConfig replica : replicas) {
      ProcessHost host = startHost(clusterFile);
      var transport =
          host.createNodeOptions()
              .transportFactory()
              .createTransport(host.getLoop(), "shop", replica.id(), LinkSettings.DEFAULT);
      host.addCloseAction(transport::close);
      var peers =
          replicas.stream()
              .filter(peer -> !peer.equals(replica))
              .collect(
                  Collectors.toMap(
                      ReplicaConfig::id, peer -> peer.linkAddress().toSocketAddress()));
      host.getLoop()
          .runUnlessStopped(
              () -> {
                transport.setStoreId(storeId);
                transport.setShardPeers(peers);
              });
      transport.listen(replica.linkAddress().toSocketAddress(), _ -> null);
      host.startAdminServer(replica.adminAddress(), () -> true);
    }
  }

  private ProcessHost startHost(String clusterFile) {
    hosts.add(new ProcessHost(parseConfig(clusterFile), ChannelCustomizer.NONE));
    return hosts.getLast();
  }

  private static ClusterConfig parseConfig(String clusterFile) {
    return ClusterFile.parse(clusterFile).getConfig();
  }

  private Address createAddress() throws IOException {
    return new Address("127.0.7." + ++addressCount, PortAllocator.allocateAddress().port());
  }

  private String createClusterFile() throws IOException {
    List<String> replicas = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      replicas.add(
          "{id: store-%d, link: '%s', admin: '%s', raft: 'localhost:1%1$d', data_directory: data-%1$d}"
              .formatted(index, createAddress(), createAddress()));
    }
    return "name: shop\nstore: {shards: [{replicas: " + replicas + "}]}";
  }
}
