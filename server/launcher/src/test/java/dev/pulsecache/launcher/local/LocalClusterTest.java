package dev.pulsecache.launcher.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.DrainRoutes;
import dev.pulsecache.runtime.Cordon.Stage;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

public class LocalClusterTest {

  @TempDir Path directory;

  /** The gateway returns the pid of the worker to which it routes the request. */
  public static final class PidApplication implements Application {
    record Request(int key) {}

    @Override
    public void register(Registry registry) {
      var getPid = ReadEndpoint.of("worker.get_pid", Request.class, Long.class);
      registry.addRead(
          getPid,
          (context, _) -> {
            context.markUncacheable();
            return ProcessHandle.current().pid();
          });
      registry.addRead(
          ReadEndpoint.of("gateway.get_pid", Request.class, Long.class),
          (context, request) -> context.call(getPid, request));
    }
  }

  /** Fills the heap on a thread whose failure nothing observes. */
  public static final class LeakingApplication implements Application {
    @Override
    public void register(Registry registry) {
      new PidApplication().register(registry);
      Thread.ofPlatform()
          .start(() -> System.out.println(Stream.generate(() -> new byte[1 << 20]).toList()));
    }
  }

  @Test
  void routesToAddedInstanceAndStopsRemovedInstance() throws Exception {
    try (LocalCluster cluster = startCluster(directory, 0)) {
      cluster.resizeService("worker", 2);
      long addedPid = cluster.getPid("worker-1").orElseThrow();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> fetchWorkerPids(cluster).contains(addedPid));

      cluster.resizeService("worker", 1);

      assertThat(OsProcess.find(addedPid)).isEmpty();
      assertThat(fetchWorkerPids(cluster)).containsOnly(cluster.getPid("worker-0").orElseThrow());
    }
  }

  @Test
  void startsTwoStoppedReplicasInTurn() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.startOwned(
            directory, ClusterFile.parse("store: {shards: 1}"), LaunchOptions.DEFAULT)) {
      cluster.killProcess("store-0-1");
      cluster.killProcess("store-0-2");

      assertThat(cluster.startProcess("store-0-1")).isEmpty();
      assertThat(cluster.startProcess("store-0-2")).isEmpty();

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.getStatus().stream().allMatch(ProcessStatus::ready));
    }
  }

  @Test
  void replacesNoReplicaWithDataWhileItsShardHasNoMajority() throws Exception {
    try (LocalCluster cluster = startStore()) {
      cluster.killProcesses(List.of("store-0-0", "store-0-1"));
      long pid = cluster.getPid("store-0-2").orElseThrow();

      assertThatThrownBy(() -> new ReplicaChanges(cluster).replaceReplica("store-0-2", null))
          .hasMessageContaining("Start the others first");

      assertThat(cluster.getPid("store-0-2")).hasValue(pid);
    }
  }

  @Test
  void repeatedResizeStartsAShardWhoseStartHasFailed() throws Exception {
    try (LocalCluster cluster = startStore()) {
      cluster.resizeStore(2);
      cluster.killProcesses(List.of("store-1-0", "store-1-1", "store-1-2"));

      cluster.resizeStore(2);

      assertThat(cluster.getStatus()).allMatch(status -> status.pid().isPresent());
    }
  }

  @Test
  @Timeout(150) // Below the time for which a start waits.
  void startsAProcessBesideADrainedOne() throws Exception {
    try (LocalCluster cluster = startCluster(directory, 0)) {
      Address gateway = cluster.getConfig().getProcess("gateway-0").adminAddress();
      await()
          .ignoreExceptions()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  DrainRoutes.requestStage(cluster.getAdminClient(), gateway, Stage.UNREADY)
                          .join()
                          .stage()
                      == Stage.UNREADY);
      cluster.killProcess("worker-0");

      cluster.startAll();

      assertThat(cluster.getPid("worker-0")).isPresent();
    }
  }

  private LocalCluster startStore() throws Exception {
    return LocalCluster.startOwned(
        directory, ClusterFile.parse("store: {shards: 1}"), LaunchOptions.DEFAULT);
  }

  @Test
  void controlsProcessesThatTheClusterFileNoLongerDescribes() throws Exception {
    try (LocalCluster owner = startCluster(directory, 0)) {
      Path file = directory.resolve("cluster.yaml");
      Files.writeString(file, Files.readString(file).replace("worker-0", "worker-1"));
      try (LocalCluster cluster = LocalCluster.open(directory)) {
        assertThat(cluster.getStatus())
            .filteredOn(ProcessStatus::removed)
            .singleElement()
            .matches(status -> status.pid().equals(owner.getPid("worker-0")));
        cluster.stopProcess("worker-0");
        assertThat(owner.getPid("worker-0")).isEmpty();
      }

      Files.writeString(file, "services: [");
      try (LocalCluster cluster = LocalCluster.open(directory)) {
        assertThat(cluster.getNotices()).singleElement().asString().contains("cluster.yaml:1");
        assertThat(cluster.getStatus().getFirst().pid()).isPresent();
        assertThatThrownBy(cluster::startAll).isInstanceOf(InvalidInputException.class);
        cluster.stopAll();
        assertThat(owner.getPid("gateway-0")).isEmpty();
      }
    }
  }

  @Test
  void refusesToStartProcessThatStillRunsAtPreviousAddress() throws Exception {
    try (LocalCluster owner = startCluster(directory, 0)) {
      Path file = directory.resolve("cluster.yaml");
      String previousAddress = owner.getConfig().getProcess("worker-0").linkAddress().toString();
      Files.writeString(file, Files.readString(file).replace(previousAddress, "127.0.0.1:1"));

      try (LocalCluster cluster = LocalCluster.open(directory)) {
        assertThat(cluster.getStatus())
            .filteredOn(ProcessStatus::removed)
            .extracting(status -> status.process().id())
            .containsExactly("worker-0");
        assertThatThrownBy(() -> cluster.startProcess("worker-0"))
            .isInstanceOf(LaunchException.class)
            .hasMessageContainingAll(previousAddress, "pulse stop worker-0");
        cluster.startProcess("gateway-0");
      }
    }
  }

  @Test
  void reportsPausedProcessAndRemovesTemporaryCluster() throws Exception {
    LocalCluster cluster = startCluster(null, 0);
    ProcessStatus paused;
    try (cluster) {
      cluster.pauseProcess("worker-0");
      paused = cluster.getStatus().getLast();
    }

    assertThat(paused.ready()).isFalse();
    assertThat(OsProcess.find(paused.pid().orElseThrow())).isEmpty();
    assertThat(cluster.getStateDirectory()).doesNotExist();
  }

  @Test
  void replacesOccupiedPortUnlessTheFileRequiresIt() throws Exception {
    Address original;
    try (LocalCluster cluster = startCluster(directory, 0)) {
      original = cluster.getConfig().getHttpAddresses().getFirst();
    }

    try (var occupant = new ServerSocket()) {
      occupant.bind(original.toSocketAddress());
      assertThatThrownBy(() -> startCluster(directory, original.port()))
          .isInstanceOf(LaunchException.class)
          .hasMessageContaining("Cannot listen on " + original);
      try (LocalCluster cluster = startCluster(directory, 0)) {
        assertThat(cluster.getConfig().getHttpAddresses()).hasSize(1).doesNotContain(original);
      }
    }
  }

  @Test
  void processExitsWithAFailureStatusWhenItsHeapIsFull() throws Exception {
    ClusterFile file =
        LocalCluster.resolveCounts(
            directory.resolve("state"),
            ClusterFile.parse(
                """
                application: {class: "%s"}
                services: {worker: {}}
                store: {shards: 0}
                jvm_options: [-Xmx64m]
                """
                    .formatted(LeakingApplication.class.getName())));
    Path path = directory.resolve("resolved.yaml");
    file.write(path);

    Process process =
        new ProcessBuilder(
                JvmCommand.build(
                    path,
                    file.getConfig(),
                    file.getConfig().getProcess("worker-0"),
                    LaunchOptions.DEFAULT))
            .start();

    try {
      assertThat(process.waitFor(Duration.ofMinutes(1))).isTrue();
      assertThat(process.exitValue()).isEqualTo(3);
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void ignoresProcessThatReusedARecordedPid() throws IOException {
    StateDirectory state = StateDirectory.create(directory);
    long pid = ProcessHandle.current().pid();
    state.recordProcess("current", OsProcess.find(pid).orElseThrow(), "");
    state.recordProcess("exited", new OsProcess(pid, "earlier-boot/1"), "");

    assertThat(state.listRunningIds()).containsExactly("current");
  }

  @Test
  void refusesToOverwriteTheUsersClusterFile() throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.yaml"), "name: mine");

    assertThatThrownBy(() -> startCluster(directory, 0)).isInstanceOf(InvalidInputException.class);
    assertThat(file).hasContent("name: mine");
  }

  private static LocalCluster startCluster(Path stateDirectory, int httpPort) throws Exception {
    var file =
        ClusterFile.parse(
            """
      application: {class: "%s"}
      services: {gateway: {entry: true, http_port: %d}, worker: {}}
      store: {shards: 0}
      request_timeout: 20s
      """
                .formatted(PidApplication.class.getName(), httpPort));
    return LocalCluster.startOwned(stateDirectory, file, LaunchOptions.DEFAULT);
  }

  private static List<Long> fetchWorkerPids(LocalCluster cluster) {
    Address gateway = cluster.getConfig().getHttpAddresses().getFirst();
    try (var client = new AdminClient(cluster.getConfig(), Duration.ofMinutes(1))) {
      return IntStream.range(0, 32)
          .mapToObj(
              key -> client.getJson(gateway, "/gateway/get_pid?key=" + key, Long.class).join())
          .toList();
    }
  }
}
