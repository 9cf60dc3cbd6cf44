package dev.pulsecache.replication;

import static dev.pulsecache.replication.TestGroup.TIMEOUT;
import static dev.pulsecache.replication.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ProcessFaultTest extends GroupTestBase {
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void killProcesses() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  @Test
  void survivesSigkillOfAllReplicasUnderLoad() throws IOException {
    for (Member member : group.getMembers()) {
      startProcess(member.id(), "unlimited");
    }
    startWrites();
    waitUntil(() -> readAcknowledgedValues().size() >= 200);

    killProcesses();

    verifyAcknowledgedValues();
  }

  /** A file size limit makes writes fail part-way as a full disk does, and needs no root. */
  @Test
  void replicaWithAFullDiskStopsAndLosesNothing() throws IOException {
    startProcess("a", "400");
    startProcess("b", "700");
    startProcess("c", "unlimited");
    startWrites();

    for (Process process : processes.subList(0, 2)) {
      assertThat(process.onExit()).succeedsWithin(TIMEOUT);
      assertThat(process.exitValue()).isEqualTo(ReplicaProcess.FAILURE_EXIT_STATUS);
    }

    assertThat(directory.resolve("a.log"))
        .content()
        .contains("Cannot write " + group.getDataDirectory("a"));
    killProcesses();
    group.eraseDisk("c");
    verifyAcknowledgedValues();
  }

  private void startProcess(String id, String fileSizeLimitKib) throws IOException {
    processes.add(
        new ProcessBuilder(ReplicaProcess.createCommand(group.getSettings(id), fileSizeLimitKib))
            .redirectOutput(Redirect.appendTo(directory.resolve("acknowledged").toFile()))
            .redirectError(directory.resolve(id + ".log").toFile())
            .start());
  }

  private void startWrites() throws IOException {
    for (Member member : group.getMembers()) {
      Path data = group.getDataDirectory(member.id());
      waitUntil(
          () ->
              Files.exists(data.resolve("identity"))
                  && Files.notExists(data.resolve("incomplete")));
    }
    for (Process process : processes) {
      process.getOutputStream().close();
    }
  }

  private List<String> readAcknowledgedValues() throws IOException {
    String output = Files.readString(directory.resolve("acknowledged"));
    return output.substring(0, output.lastIndexOf('\n') + 1).lines().toList();
  }

  private void verifyAcknowledgedValues() throws IOException {
    group.startAll();
    var missingValues = new HashSet<>(readAcknowledgedValues());
    assertThat(missingValues).hasSizeGreaterThanOrEqualTo(200);
    group.waitForLeader().stateMachine.getValues().forEach(missingValues::remove);
    assertThat(missingValues).isEmpty();
  }
}
