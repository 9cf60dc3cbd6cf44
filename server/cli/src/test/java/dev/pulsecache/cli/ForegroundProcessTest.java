package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.CacheRoutes;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One instance of {@code pulse run} in an awkward environment, and the tools that call it. */
final class ForegroundProcessTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int DESCRIPTOR_LIMIT = 1024;

  private final Path directory;
  private final PulseCli pulse;
  private final Address link = PortAllocator.allocateAddress();
  private final Address admin = PortAllocator.allocateAddress();
  private Process process;

  /** {@code fill_log} logs more than a pipe and the process's backlog hold. */
  public static final class EchoApplication implements Application {
    record Request(String text) {}

    @Override
    public void register(Registry registry) {
      registry.addRead(
          ReadEndpoint.of("echo.get_text", Request.class, String.class),
          (_, request) -> request.text());
      registry.addRead(
          ReadEndpoint.of("echo.get_constant", Void.class, Integer.class), (_, _) -> 1);
      registry.addRead(
          ReadEndpoint.of("echo.fill_log", Request.class, Integer.class),
          (_, request) -> {
            for (int index = 0; index < 64; index++) {
              System.err.println(request.text().repeat(64 << 10));
            }
            return 1;
          });
    }
  }

  ForegroundProcessTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    this.pulse = new PulseCli(directory);
  }

  @AfterEach
  void killProcess() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  @Test
  void servesAndDrainsWhileNothingReadsItsLog() throws Exception {
    startProcess(createRunCommand().redirectError(Redirect.PIPE));

    assertThat(explainCall("/echo/fill_log?text=x")).contains("cached now");

    process.toHandle().destroy();
    assertThat(process.waitFor(TIMEOUT)).isTrue();
    assertThat(process.exitValue()).isZero();
  }

  @Test
  void keepsDescriptorsFreeDuringAConnectionFlood() throws Exception {
    ProcessBuilder command = createRunCommand();
    command.command().addAll(0, List.of("prlimit", "--nofile=" + DESCRIPTOR_LIMIT));
    startProcess(command);
    List<Socket> sockets = new ArrayList<>();
    try {
      // An accepted connection gets a handshake.
      do {
        sockets.add(new Socket(link.host(), link.port()));
        sockets.getLast().setSoTimeout((int) TIMEOUT.toMillis());
      } while (sockets.getLast().getInputStream().read() >= 0
          && sockets.size() < 3 * DESCRIPTOR_LIMIT);

      assertThat(PulseCli.sendRequest("GET", "http://" + admin + "/readyz").statusCode())
          .isEqualTo(200);
      assertThat(directory.resolve("echo.log")).content().doesNotContain("Too many open files");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void startsAlthoughTheJvmLogsToStandardOutput() throws Exception {
    ProcessBuilder command = createRunCommand();
    command.environment().put("PULSE_JAVA_OPTIONS", "-Xlog:gc");

    startProcess(command);

    assertThat(process.isAlive()).isTrue();
  }

  @Test
  void explainsVoidAndNonAsciiRequests() throws Exception {
    startProcess(createRunCommand());

    try (var client =
        new AdminClient(ClusterFile.read(directory.resolve("cluster.yaml")).getConfig(), TIMEOUT)) {
      var request = new CacheRoutes.ExplainRequest("echo.get_text", null, "text=牛乳");
      assertThat(client.postJson(admin, CacheRoutes.EXPLAIN_PATH, request, Object.class).join())
          .asString()
          .contains("牛乳");
    }
    assertThat(explainCall("/echo/get_constant")).contains("cached now");
  }

  @Test
  void switchesOffAHostWithAnUnderscoreBesideANameWithoutAddress() throws Exception {
    startProcess(createRunCommand());
    Path hostsFile = Files.writeString(directory.resolve("hosts"), admin.host() + " echo_host\n");
    writeClusterFile(
        "tool.yaml",
        new Address("echo_host", admin.port()),
        "absent: {dns: {name: absent.test, link_port: 1, admin_port: 2}}");

    ProcessBuilder command =
        pulse.createCommand("cache", "off", "--config", "tool.yaml").redirectErrorStream(true);
    command.environment().put("PULSE_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + hostsFile);
    Process tool = command.start();

    assertThat(tool.inputReader().readAllAsString())
        .contains("absent.test:1 did not answer", "echo.get_text: off");
    assertThat(tool.waitFor()).isOne();
  }

  @Test
  void resetNeedsNoInstanceOfAnotherService() throws Exception {
    startProcess(createRunCommand());
    writeClusterFile(
        "tool.yaml",
        admin,
        "other: {instances: [{id: other-0, link: \"%s\", admin: \"%s\"}]}"
            .formatted(PortAllocator.allocateAddress(), PortAllocator.allocateAddress()));

    assertThat(pulse.runCommand("cache", "reset", "echo", "--config", "tool.yaml").exitStatus())
        .isZero();
  }

  @Test
  void reportsThatAnOverrideWithoutAStoreIsNotDurable() throws Exception {
    startProcess(createRunCommand());

    PulseCli.Result result = pulse.runCommand("cache", "off", "--config", "cluster.yaml");

    assertThat(result.exitStatus()).isOne();
    assertThat(result.output()).contains("echo.get_text: off");
    assertThat(result.errorOutput()).contains("not durable", "cluster file");
    assertThat(directory.resolve("cluster.yaml.cache-state")).doesNotExist();
    assertThat(pulse.getOutput("cache", "reset", "--config", "cluster.yaml"))
        .contains("echo.get_text: on");
  }

  @Test
  void overrideReplacesOneFromAClockThatIsAhead() throws Exception {
    startProcess(createRunCommand());
    long futureTimeMs = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
    var earlier = new CacheRoutes.ModeChange("echo", CacheMode.ON, futureTimeMs, false);
    try (var client =
        new AdminClient(ClusterFile.read(directory.resolve("cluster.yaml")).getConfig(), TIMEOUT)) {
      client.postJson(admin, CacheRoutes.MODES_PATH, earlier, Object.class).join();

      assertThat(pulse.runCommand("cache", "off", "--config", "cluster.yaml").output())
          .contains("echo.get_text: off");

      client.postJson(admin, CacheRoutes.MODES_PATH, earlier, Object.class).join();
    }
    assertThat(pulse.getOutput("cache", "status", "--config", "cluster.yaml"))
        .contains("echo.get_text: off");
  }

  @Test
  void failsToExplainWritesIfNoProcessAnswers() throws Exception {
    startProcess(createRunCommand());
    killProcess();

    assertThat(pulse.runCommand("explain", "--config", "cluster.yaml").exitStatus()).isOne();
  }

  @Test
  void requiresAndComparesADeploymentIdIfItHasNoStoreAndUsesNames() throws Exception {
    ProcessBuilder command = createRunCommand();
    writeClusterFile(
        "cluster.yaml",
        admin,
        "other: {instances: [{id: other-0, link: 'other.invalid:1', admin: '127.0.0.1:2'}]}");
    process = command.start();
    assertThat(process.waitFor(TIMEOUT)).isTrue();
    assertThat(process.exitValue()).isEqualTo(2);
    assertThat(directory.resolve("echo.log")).content().contains("PULSE_DEPLOYMENT_ID");

    command.environment().put("PULSE_DEPLOYMENT_ID", "production");
    startProcess(command);

    for (String id : List.of("production", "staging")) {
      ProcessBuilder explain =
          pulse.createCommand("explain", "--config", "cluster.yaml", "/echo/get_constant");
      explain.environment().put("PULSE_DEPLOYMENT_ID", id);
      assertThat(explain.redirectErrorStream(true).start().inputReader().readAllAsString())
          .contains(id.equals("production") ? "cached now" : "another PULSE_DEPLOYMENT_ID");
    }
  }

  private ProcessBuilder createRunCommand() throws IOException {
    writeClusterFile("cluster.yaml", admin, "");
    return pulse
        .createCommand("run", "--config", "cluster.yaml", "--id", "echo-0")
        .redirectError(directory.resolve("echo.log").toFile());
  }

  private void writeClusterFile(String name, Address adminAddress, String otherService)
      throws IOException {
    Files.writeString(
        directory.resolve(name),
        """
        application: {class: "%s", classpath: ["%s"]}
        security: {allow_plaintext: true}
        store: {shards: 0}
        request_timeout: 60s
        services:
          echo: {instances: [{id: echo-0, link: "%s", admin: "%s"}]}
          %s
        """
            .formatted(
                EchoApplication.class.getName(),
                Path.of("target/test-classes").toAbsolutePath(),
                link,
                adminAddress,
                otherService));
  }

  private void startProcess(ProcessBuilder command) throws IOException {
    process = command.start();
    await()
        .atMost(TIMEOUT)
        .failFast(() -> !process.isAlive())
        .ignoreExceptions()
        .until(
            () -> PulseCli.sendRequest("GET", "http://" + admin + "/readyz").statusCode() == 200);
  }

  private String explainCall(String call) throws Exception {
    return pulse.getOutput("explain", "--config", "cluster.yaml", call);
  }
}
