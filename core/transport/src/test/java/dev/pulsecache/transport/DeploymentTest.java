package dev.pulsecache.transport;

import static dev.pulsecache.transport.TestProcess.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.StateDirectoryId;
import dev.pulsecache.protocol.Frame;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links between processes whose cluster files have the same names. */
class DeploymentTest {
  private static final Frame SAMPLE = new Frame.ClockSample(1);

  private final List<TestProcess> processes = new ArrayList<>();

  @AfterEach
  void stopProcesses() {
    processes.forEach(TestProcess::close);
  }

  @Test
  void linksWithoutTheStoreIfTwoListedAddressesAreEqual() throws Exception {
    List<String> store = stopStore(startStore(1));
    List<String> storeWithMovedReplica = List.of(store.get(0), store.get(1), "127.0.0.1:1");

    assertLinked(startInstance(store), startInstance(storeWithMovedReplica));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2}) // Not created, a copy of the disks, and another store.
  void refusesAnInstanceOfAnotherStore(long otherStoreId) throws Exception {
    assertRefused(
        startInstance(listAddresses(startStore(1))),
        startInstance(listAddresses(startStore(otherStoreId))));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void refusesAnotherStoreThatHasTakenOneReplicaAddress(long otherStoreId) throws Exception {
    List<String> own = listAddresses(startStore(1));
    List<String> other = listAddresses(startStore(otherStoreId));

    assertRefused(
        startInstance(List.of(other.get(0), own.get(1), own.get(2))), startInstance(other));
  }

  @Test
  void refusesACopyOfTheStoreThatHasTakenOneAddressWhileASecondReplicaIsDown() throws Exception {
    List<TestProcess> own = startStore(1);
    List<String> ownAddresses = listAddresses(own);
    List<String> copy = listAddresses(startStore(1));
    stopStore(own.subList(0, 2));

    assertRefused(
        startInstance(List.of(copy.get(0), ownAddresses.get(1), ownAddresses.get(2))),
        startInstance(copy));
  }

  @Test
  void linksInstancesOfAStoreWhoseReplicasHaveProxiesBetweenThem() throws Exception {
    List<TestProcess> store = startStore(1);
    for (int index = 0; index < 3; index++) {
      TestProcess replica = store.get(index);
      var proxy = new InetSocketAddress(replica.address.getAddress(), index + 1);
      var peers = Map.of("store-" + (index + 1) % 3, proxy, "store-" + (index + 2) % 3, proxy);
      replica.loop.runUnlessStopped(() -> replica.transport.setShardPeers(peers));
    }

    assertLinked(startInstance(listAddresses(store)), startInstance(addAddresses(store)));
  }

  @Test
  void refusesAnInstanceWithOtherAddressesWhileTheStoreIsDown() throws Exception {
    assertRefused(
        startInstance(stopStore(startStore(1))), startInstance(listAddresses(startStore(2))));
  }

  @Test
  void linksInstancesThatReachOneStoreAtDifferentAddresses() throws Exception {
    List<TestProcess> store = startStore(1);
    var caller = startInstance(listAddresses(store));
    var callee = startInstance(addAddresses(store));
    assertLinked(caller, callee);

    stopStore(store);
    Thread.sleep(600); // The identities are no longer reused.

    assertLinked(caller, callee);
  }

  @Test
  void refusesACopyThatHasTakenOneAddressOfAStoreWithProxies() throws Exception {
    List<TestProcess> own = startStore(1);
    for (int index = 0; index < 3; index++) {
      TestProcess replica = own.get(index);
      var proxy = new InetSocketAddress(replica.address.getAddress(), index + 1);
      var peers = Map.of("store-" + (index + 1) % 3, proxy, "store-" + (index + 2) % 3, proxy);
      replica.loop.runUnlessStopped(() -> replica.transport.setShardPeers(peers));
    }
    List<String> ownAddresses = listAddresses(own);
    List<String> copy = listAddresses(startStore(1));
    var caller = startInstance(List.of(copy.get(0), ownAddresses.get(1), ownAddresses.get(2)));
    var callee = startInstance(copy);

    var outbound = caller.connect(callee.address, null, SAMPLE);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !outbound.closeReasons.isEmpty() || !callee.acceptedLinks.isEmpty());
    assertThat(callee.acceptedLinks).isEmpty();
  }

  @Test
  void refusesAnInstanceThatHasReachedAnotherStoreAtTheSameAddresses() throws Exception {
    List<String> listed = stopStore(startStore(3));
    var caller = startInstance(listed);
    var callee = startInstance(listed);
    callReplica(caller, startStore(1));
    callReplica(callee, startStore(2));

    assertRefused(caller, callee);
  }

  @Test
  void closesALinkWhoseInstancesReachDifferentStoresLater() throws Exception {
    List<String> listed = stopStore(startStore(3));
    var caller = startInstance(listed);
    var callee = startInstance(listed);
    var outbound = caller.connect(callee.address, null, SAMPLE);
    var inbound = takeNext(callee.acceptedLinks);
    assertThat(takeNext(inbound.frames)).isEqualTo(SAMPLE);
    callReplica(caller, startStore(1));
    callReplica(callee, startStore(2));

    outbound.sendFrames(SAMPLE);

    assertThat(takeNext(inbound.closeReasons)).contains("another deployment");
    assertThat(inbound.frames).isEmpty();
  }

  @Test
  void linksInstancesFromBeforeAndAfterTheStoreWasCreatedAgain() throws Exception {
    List<TestProcess> store = startStore(1);
    var caller = startInstance(listAddresses(store));
    callReplica(caller, store);
    store.forEach(replica -> replica.loop.runUnlessStopped(() -> replica.transport.setStoreId(2)));
    var callee = startInstance(listAddresses(store));
    callReplica(callee, store);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              caller.connect(callee.address, null, SAMPLE);
              return !callee.acceptedLinks.isEmpty();
            });

    assertThat(takeNext(takeNext(callee.acceptedLinks).frames)).isEqualTo(SAMPLE);
  }

  @Test
  void callsNoInstanceWithoutAnIdIfItsOwnDeploymentRequiresOne(@TempDir Path directory)
      throws Exception {
    Path file = directory.resolve("cluster.yaml");
    Files.writeString(
        file,
        """
        name: shop
        store: {shards: 0}
        security: {allow_plaintext: true}
        services: {cart: {instances: [{id: cart-0, link: 'cart.invalid:1', admin: '127.0.0.1:2'}]}}
        """);
    Files.writeString(StateDirectoryId.getFile(file), "production");
    var factory = ChannelFactory.create(ClusterFile.read(file).getConfig(), ChannelCustomizer.NONE);
    var caller = new TestProcess(factory, "cart-0");
    var sibling = new TestProcess(factory, "cart-1");
    var foreign = new TestProcess(ChannelFactory.LOOPBACK, "cart-1");
    processes.addAll(List.of(caller, sibling, foreign));

    assertLinked(caller, sibling);
    assertThat(takeNext(caller.connect(foreign.address, null, SAMPLE).closeReasons))
        .contains("PULSE_DEPLOYMENT_ID");
    assertThat(foreign.acceptedLinks).allMatch(link -> link.frames.isEmpty());
  }

  /** Returns once {@code instance} has a link to a replica of {@code store}. */
  private static void callReplica(TestProcess instance, List<TestProcess> store) throws Exception {
    store.getFirst().acceptedLinks.clear();
    assertLinked(instance, store.getFirst());
  }

  @Test
  void twoOfFiveEqualAddressesDoNotMatch() {
    var own = new DeploymentIdentity(List.of("a", "b", "c", "d", "e"));

    assertThat(own.matches(new DeploymentIdentity(List.of("a", "b", "x", "y", "z")))).isFalse();
    assertThat(own.matches(new DeploymentIdentity(List.of("a", "b", "c")))).isTrue();
  }

  private static void assertLinked(TestProcess caller, TestProcess callee) throws Exception {
    caller.connect(callee.address, null, SAMPLE);
    assertThat(takeNext(takeNext(callee.acceptedLinks).frames)).isEqualTo(SAMPLE);
  }

  private static void assertRefused(TestProcess first, TestProcess second) throws Exception {
    for (var pair : List.of(List.of(first, second), List.of(second, first))) {
      var outbound = pair.getFirst().connect(pair.getLast().address, null, SAMPLE);
      takeNext(outbound.closeReasons);
      assertThat(outbound.link.wasEstablished()).isFalse();
      assertThat(pair.getLast().acceptedLinks).isEmpty();
    }
  }

  private List<TestProcess> startStore(long storeId) throws IOException {
    List<TestProcess> replicas = new ArrayList<>();
    Map<String, InetSocketAddress> addressesById = new HashMap<>();
    for (int index = 0; index < 3; index++) {
      replicas.add(new TestProcess(ChannelFactory.LOOPBACK, "store-" + index));
      addressesById.put("store-" + index, replicas.getLast().address);
    }
    for (int index = 0; index < 3; index++) {
      TestProcess replica = replicas.get(index);
      var peers = new HashMap<>(addressesById);
      peers.remove("store-" + index);
      replica.loop.runUnlessStopped(
          () -> {
            replica.transport.setStoreId(storeId);
            replica.transport.setShardPeers(peers);
          });
    }
    processes.addAll(replicas);
    return replicas;
  }

  private List<String> stopStore(List<TestProcess> replicas) {
    replicas.forEach(TestProcess::close);
    processes.removeAll(replicas);
    return listAddresses(replicas);
  }

  private static List<String> listAddresses(List<TestProcess> replicas) {
    return replicas.stream().map(replica -> "127.0.0.1:" + replica.address.getPort()).toList();
  }

  /** Gives each replica a second address, as a proxy does. */
  private static List<String> addAddresses(List<TestProcess> replicas) throws IOException {
    List<String> addresses = new ArrayList<>();
    for (TestProcess replica : replicas) {
      var address = new InetSocketAddress(replica.address.getAddress(), 0);
      addresses.add(
          "127.0.0.1:"
              + replica.transport.listen(address, _ -> replica.new RecordedLink()).getPort());
    }
    return addresses;
  }

  private TestProcess startInstance(List<String> replicaAddresses) throws IOException {
    String replicas =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    "{id: store-%d, link: '%s', raft: 'localhost:1%1$d', admin: 'localhost:2%1$d', data_directory: data-%1$d}"
                        .formatted(index, replicaAddresses.get(index)))
            .collect(Collectors.joining(", "));
    var config =
        ClusterFile.parse("name: shop\nstore: {shards: [{replicas: [" + replicas + "]}]}")
            .getConfig();
    processes.add(new TestProcess(ChannelFactory.create(config, ChannelCustomizer.NONE), "cart-0"));
    return processes.getLast();
  }
}
