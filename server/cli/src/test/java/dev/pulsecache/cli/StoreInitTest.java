package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a shard as a supervisor does, without a state directory. */
final class StoreInitTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final List<String> REPLICA_IDS = List.of("a", "b", "c");
  private static final String MARKER_DIRECTORY = "cluster.yaml.replicas";

  private final List<Process> replicas = new ArrayList<>();
  private final List<Address> adminAddresses = new ArrayList<>();

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"", "allow_creation: false, "})
  void onlyInitStartsAShardOnEmptyDirectories(String storeFields) throws Exception {
    writeClusterFile(storeFields);
    startReplicas();
    assertShardAwaitsInit();
    assertInitCreatesShard();

    killReplicas();
    moveDirectory("volume", "unmounted");
    moveDirectory(MARKER_DIRECTORY, "lost-markers");
    startReplicas();
    assertShardAwaitsInit();

    killReplicas();
    moveDirectory("volume", "empty");
    moveDirectory("unmounted", "volume");
    startReplicas();
    waitUntilReady();
    assertThat(runInit()).contains("Shard 0 exists");
  }

  @Test
  void shardThatHasRunDoesNotStartOnEmptyDirectories() throws Exception {
    writeClusterFile("allow_creation: true, ");
    startReplicas();
    waitUntilReady();
    assertThat(runInit()).contains("Shard 0 exists");

    killReplicas();
    moveDirectory("volume", "unmounted");
    startReplicas();

    assertShardAwaitsInit();
    assertInitCreatesShard();
  }

  @Test
  void shardDoesNotServeFromThreeEarlierVolumes() throws Exception {
    writeClusterFile("");
    for (String name : List.of("earlier", "later")) {
      startReplicas();
      assertInitCreatesShard();
      killReplicas();
      moveDirectory("volume", name);
    }

    moveDirectory("earlier", "volume");
    startReplicas();
    assertShardRefuses("have lost their data");

    killReplicas();
    moveDirectory("volume", "earlier");
    moveDirectory("later", "volume");
    startReplicas();
    waitUntilReady();
  }

  @Test
  void shardWithoutItsSyncRecordsWaitsUntilTheLossIsAccepted() throws Exception {
    writeClusterFile("sync_record_directory: records, ");
    startReplicas();
    assertInitCreatesShard();
    killReplicas();
    moveDirectory("records", "relocated");
    startReplicas();
    assertShardRefuses("pulse store accept-loss");

    String[] command = {"store", "accept-loss", "--shard", "0", "--config", "cluster.yaml"};
    assertThat(new PulseCli(directory).getOutput(command)).contains("Shard 0 continues");
    waitUntilReady();

    assertThat(new PulseCli(directory).runCommand(command).toString()).contains("is unchanged");
    killReplicas();
    startReplicas();
    waitUntilReady();
  }

  @Test
  void initWaitsForReplicasThatAreStarting() throws Exception {
    writeClusterFile("");
    startReplicas();

    assertInitCreatesShard();
  }

  @Test
  void reportsTheCreationToARetryOfTheSameCommand() throws Exception {
    writeClusterFile("");
    startReplicas();
    String url = "http://" + adminAddresses.getFirst() + "/store/init?command=first";
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> PulseCli.sendRequest("POST", url).statusCode() == 200);
    waitUntilReady();

    assertThat(PulseCli.sendRequest("POST", url).body()).isEqualTo("true");
    assertThat(runInit()).contains("Shard 0 exists");
  }

  private void assertShardAwaitsInit() throws Exception {
    assertShardRefuses("pulse store init");
  }

  private void assertShardRefuses(String expectedMessage) throws Exception {
    for (String id : REPLICA_IDS) {
      await()
          .atMost(TIMEOUT)
          .until(() -> Files.readString(getLogFile(id)).contains(expectedMessage));
    }
    assertThat(fetchReadinessStatuses()).containsOnly(503);
  }

  private void assertInitCreatesShard() throws Exception {
    assertThat(runInit()).contains("Created shard 0");
    waitUntilReady();
  }

  private void moveDirectory(String source, String target) throws IOException {
    Files.move(directory.resolve(source), directory.resolve(target));
  }

  private void writeClusterFile(String storeFields) throws IOException {
    List<String> entries = new ArrayList<>();
    for (String id : REPLICA_IDS) {
      adminAddresses.add(PortAllocator.allocateAddress());
      entries.add(
          "{id: %1$s, link: '%2$s', raft: '%3$s', admin: '%4$s', data_directory: volume/%1$s}"
              .formatted(
                  id,
                  PortAllocator.allocateAddress(),
                  PortAllocator.allocateAddress(),
                  adminAddresses.getLast()));
    }
    Files.writeString(
        directory.resolve("cluster.yaml"),
        "store: {%sshards: [{replicas: %s}]}".formatted(storeFields, entries));
  }

  private void startReplicas() throws IOException {
    for (String id : REPLICA_IDS) {
      replicas.add(
          new PulseCli(directory)
              .createCommand("run", "--config", "cluster.yaml", "--id", id)
              .redirectError(getLogFile(id).toFile())
              .start());
    }
  }

  @AfterEach
  void killReplicas() throws InterruptedException {
    while (!replicas.isEmpty()) {
      replicas.removeLast().destroyForcibly().waitFor();
    }
  }

  private String runInit() throws Exception {
    return new PulseCli(directory).getOutput("store", "init", "--config", "cluster.yaml");
  }

  private void waitUntilReady() {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(fetchReadinessStatuses()).containsOnly(200));
    for (String id : REPLICA_IDS) {
      assertThat(directory.resolve(MARKER_DIRECTORY, id)).exists();
    }
  }

  private List<Integer> fetchReadinessStatuses() throws Exception {
    List<Integer> statuses = new ArrayList<>();
    for (Address address : adminAddresses) {
      statuses.add(PulseCli.sendRequest("GET", "http://" + address + "/readyz").statusCode());
    }
    return statuses;
  }

  private Path getLogFile(String id) {
    return directory.resolve(id + ".log");
  }
}
