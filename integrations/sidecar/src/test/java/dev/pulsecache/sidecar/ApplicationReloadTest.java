package dev.pulsecache.sidecar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pulsecache.sidecar.ListeningSockets.Listener;
import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ApplicationReloadTest extends SidecarTestBase {
  private static final String PROXIED_SERVER = "src/test/resources/proxied-server.mjs";

  /**
   * With "rr" only the primary holds the socket. With "none" the workers do too, as in Gunicorn.
   */
  @ParameterizedTest
  @ValueSource(strings = {"rr", "none"})
  void dropsResultsWhenWorkersAreReplaced(String schedulingPolicy) throws Exception {
    verifyReloads(startServer("node", schedulingPolicy));
  }

  @Test
  void dropsResultsAfterAnUpgradeOfTheExecutable(@TempDir Path directory) throws Exception {
    Process installed = startServer("node", "rr");
    Path original = Path.of(installed.info().command().orElseThrow());
    installed.destroy();
    Path executable = Files.copy(original, directory.resolve("node"));
    Process server = startServer(executable.toString(), "rr");
    // Node.js reads the path of its executable as it starts.
    server.outputWriter().append("0\n").flush();
    server.inputReader().readLine();
    Files.copy(original, executable, StandardCopyOption.REPLACE_EXISTING);

    verifyReloads(server);
  }

  @Test
  void dropsResultsOfAnOldWorkerThatStaysAlive() throws Exception {
    Process server = startServer("node", Map.of("KEEPS_OLD_WORKER", "1"));
    try (var versions = new PrintWriter(server.outputWriter(), true)) {
      versions.println("1");
      int port = Integer.parseInt(server.inputReader().readLine());
      try (var sidecar = new TestSidecar(store, Map.of("application_port", port))) {
        sidecar.fetchUntilHit("/constant/version");
        versions.println("2");
        while (!server.inputReader().ready()) {
          sidecar.sendInbound("GET /constant/version");
        }

        await()
            .atMost(Duration.ofSeconds(10))
            .until(() -> sidecar.sendInbound("GET /constant/version").body(), "2"::equals);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"fetch", "curl"})
  void dropsResultsWhenTheServerBehindAProxyRestarts(String httpClient) throws Exception {
    String serverPort = Integer.toString(TestSidecar.allocateAddress().port());
    Process proxy = startScript(new ProcessBuilder("node", PROXIED_SERVER, serverPort));
    try (var sidecar =
        new TestSidecar(
            store, Map.of("application_port", Integer.parseInt(proxy.inputReader().readLine())))) {
      String sidecarPort = Integer.toString(sidecar.proxyAddress.port());
      for (String version : new String[] {"1", "2", "3"}) {
        Process server =
            startScript(
                new ProcessBuilder(
                    "node", PROXIED_SERVER, serverPort, sidecarPort, version, httpClient));
        try {
          assertThat(server.inputReader().readLine()).isEqualTo(serverPort);
          await()
              .atMost(StoreCluster.TIMEOUT)
              .until(() -> sidecar.fetchUntilHit("/cached/version"), version::equals);
        } finally {
          server.destroyForcibly().waitFor();
        }
      }
    } finally {
      proxy.destroy();
    }
  }

  /** The test's application is the proxy, and holds a request until the server has started. */
  @ParameterizedTest
  @ValueSource(strings = {"fetch", "curl"})
  void dropsResultsOfAServerThatIsYoungerThanItsRequest(String httpClient) throws Exception {
    var address = TestSidecar.allocateAddress();
    var command =
        new ProcessBuilder(
            "node",
            PROXIED_SERVER,
            "" + address.port(),
            "" + shop.proxyAddress.port(),
            "1",
            httpClient);
    var server = new CompletableFuture<Process>();
    shop.addRoute(
        "/cached/",
        exchange -> {
          if (!server.isDone()) {
            server.complete(startScript(command));
            server.join().inputReader().readLine();
          }
          String token = TestSidecar.getToken(exchange);
          TestSidecar.sendResponse(
              exchange,
              200,
              server.join().isAlive()
                  ? shop.sendRequest(address, "GET /", "", "Pulse-Context", token).body()
                  : "2");
        });
    startScript(new ProcessBuilder("node", "--version")).waitFor(); // Skips without Node.js.
    try {
      await()
          .during(Duration.ofSeconds(3))
          .atMost(StoreCluster.TIMEOUT)
          .until(() -> shop.fetchUntilHit("/cached/version"), "1"::equals);
    } finally {
      server.join().destroyForcibly().waitFor();
    }

    await()
        .atMost(StoreCluster.TIMEOUT)
        .until(() -> shop.sendInbound("GET /cached/version").body(), "2"::equals);
  }

  /** The test's application is the proxy, and sends /cached/N to worker N. */
  @Test
  void dropsResultsOfEveryWorkerBehindAProxy() throws Exception {
    List<Process> workers = new ArrayList<>();
    try {
      for (int index = 0; index < 3; index++) {
        workers.add(startProxiedWorker(shop, "/cached/" + index));
      }
      for (int stoppedIndex = workers.size() - 1; stoppedIndex > 0; stoppedIndex--) {
        for (int index = 0; index <= stoppedIndex; index++) {
          assertThat(shop.fetchUntilHit("/cached/" + index)).isEqualTo("1");
        }
        workers.get(stoppedIndex).destroyForcibly().waitFor();
        String request = "GET /cached/" + stoppedIndex;
        await()
            .atMost(StoreCluster.TIMEOUT)
            .until(() -> shop.sendInbound(request).body(), "2"::equals);
      }
    } finally {
      workers.forEach(Process::destroyForcibly);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsResultsWhenASiblingWithAnOptionValueExits(boolean isScriptInOption) throws Exception {
    String port = "" + TestSidecar.allocateAddress().port();
    // Starts before the sidecar, and is never sampled.
    Process sibling =
        startScript(
            isScriptInOption
                ? new ProcessBuilder("node", "--eval=console.log(); process.stdin.resume()", port)
                : new ProcessBuilder(
                    "node", "--conditions", port, PROXIED_SERVER, port, "0", "1", "none"));
    sibling.inputReader().readLine();
    List<Process> processes = new ArrayList<>(List.of(sibling));
    try (var sidecar = new TestSidecar(store, Map.of())) {
      processes.add(startProxiedWorker(sidecar, "/cached/version"));
      sidecar.fetchUntilHit("/cached/version");

      sibling.destroyForcibly().waitFor();

      await()
          .atMost(StoreCluster.TIMEOUT)
          .until(
              () -> TestSidecar.getCacheStatus(sidecar.sendInbound("GET /cached/version")),
              status -> !status.equals("pulse; hit"));
    } finally {
      processes.forEach(Process::destroyForcibly);
    }
  }

  @Test
  void keepsResultsWhenASiblingWithAnotherScriptExits() throws Exception {
    // Starts before the sidecar, because it holds the proxy's socket until its exec.
    Process job =
        startScript(
            new ProcessBuilder(
                "node", "--max-old-space-size=64", "-e", "console.log(); process.stdin.resume()"));
    job.inputReader().readLine();
    List<Process> processes = new ArrayList<>(List.of(job));
    try (var sidecar = new TestSidecar(store, Map.of())) {
      processes.add(startProxiedWorker(sidecar, "/cached/version"));
      sidecar.fetchUntilHit("/cached/version");

      job.destroyForcibly().waitFor();
      Thread.sleep(500); // The sidecar polls every 20 ms.

      assertThat(TestSidecar.getCacheStatus(sidecar.sendInbound("GET /cached/version")))
          .isEqualTo("pulse; hit");
    } finally {
      processes.forEach(Process::destroyForcibly);
    }
  }

  /**
   * The second server has a shell as its parent, which may never reap it. A newer process with many
   * descriptors makes the search for its socket's owner outlast an undelayed response.
   */
  @ParameterizedTest
  @CsvSource({"wait, 5000", "exec sleep 600, 0"})
  void dropsResultsOfASecondServerWithAnotherParent(String parentCommand, int descriptorCount)
      throws Exception {
    List<Process> processes = new ArrayList<>();
    try {
      processes.add(startProxiedWorker(shop, "/cached/first"));
      Process parent =
          startProxiedWorker(shop, "/cached/second", "sh", "-c", "\"$@\" & " + parentCommand, "sh");
      processes.add(parent);
      String script =
          "for (let i = 0; i < %d; i++) fs.openSync('/dev/null'); console.log(); process.stdin.resume()"
              .formatted(descriptorCount);
      processes.add(startScript(new ProcessBuilder("node", "-e", script)));
      processes.getLast().inputReader().readLine();
      shop.fetchUntilHit("/cached/first");
      for (int index = 0; index < 2; index++) {
        Thread.sleep(1100); // The sample interval.
        shop.fetchUntilHit("/cached/second?" + index);
      }

      parent.children().forEach(ProcessHandle::destroyForcibly);

      await()
          .atMost(StoreCluster.TIMEOUT)
          .until(() -> shop.sendInbound("GET /cached/second?1").body(), "2"::equals);
    } finally {
      processes.stream().flatMap(Process::children).forEach(ProcessHandle::destroyForcibly);
      processes.forEach(Process::destroyForcibly);
    }
  }

  /** Routes {@code path} to a new process, which answers "1". After its exit, the answer is "2". */
  static Process startProxiedWorker(TestSidecar sidecar, String path, String... commandPrefix)
      throws IOException {
    var address = TestSidecar.allocateAddress();
    List<String> command = new ArrayList<>(List.of(commandPrefix));
    command.addAll(
        List.of(
            "node",
            PROXIED_SERVER,
            "" + address.port(),
            "" + sidecar.proxyAddress.port(),
            "1",
            path.startsWith("/constant/") ? "none" : "close"));
    Process worker = startScript(new ProcessBuilder(command));
    worker.inputReader().readLine();
    long pid = worker.children().findFirst().orElse(worker.toHandle()).pid();
    sidecar.addRoute(
        path,
        exchange -> {
          String token = TestSidecar.getToken(exchange);
          TestSidecar.sendResponse(
              exchange,
              200,
              Files.exists(Path.of("/proc/" + pid + "/exe"))
                  ? sidecar.sendRequest(address, "GET /", "", "Pulse-Context", token).body()
                  : "2");
        });
    return worker;
  }

  private static void verifyReloads(Process server) throws Exception {
    try (var versions = new PrintWriter(server.outputWriter(), true)) {
      versions.println("1");
      int port = Integer.parseInt(server.inputReader().readLine());
      try (var sidecar = new TestSidecar(store, Map.of("application_port", port))) {
        assertThat(sidecar.fetchUntilHit("/constant/version")).isEqualTo("1");
        for (String version : new String[] {"2", "3"}) {
          versions.println(version);
          assertThat(server.inputReader().readLine()).isEqualTo(Integer.toString(port));

          await()
              .atMost(StoreCluster.TIMEOUT)
              .until(() -> sidecar.fetchUntilHit("/constant/version"), version::equals);
        }
      }
    } finally {
      server.destroy();
    }
  }

  @Test
  void findsNoProcessIfNoVisibleOneHoldsTheSocket() {
    assertThat(new ApplicationProcesses(Set.of(new Listener(1, 0, 0))).pollPids()).isEmpty();
  }

  static Process startServer(String executable, String schedulingPolicy) throws IOException {
    return startServer(executable, Map.of("NODE_CLUSTER_SCHED_POLICY", schedulingPolicy));
  }

  private static Process startServer(String executable, Map<String, String> environment)
      throws IOException {
    var builder = new ProcessBuilder(executable, "src/test/resources/reloading-server.mjs");
    builder.environment().putAll(environment);
    return startScript(builder);
  }

  private static Process startScript(ProcessBuilder builder) throws IOException {
    try {
      return builder.start();
    } catch (IOException e) {
      assumeTrue("true".equals(System.getenv("CI")), "This test needs Node.js");
      throw e;
    }
  }
}
