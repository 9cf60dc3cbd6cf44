package dev.pulsecache.bench.cluster;

import dev.pulsecache.bench.service.WorkloadCodec;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.launcher.local.LocalCluster;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Another checkout or distribution, whose own {@code pulse up --workload} starts the servers. They
 * therefore run that build's code with that build's JVM options.
 */
public record ServerBuild(Path rootDirectory) {
  public ServerBuild {
    if (!Files.isExecutable(rootDirectory.resolve("bin/pulse"))) {
      throw new InvalidInputException(
          "--server-build: expected a directory with bin/pulse, found " + rootDirectory);
    }
  }

  /** Starts the servers on the cores of {@code cpuList}, with their state in {@code directory}. */
  public BenchCluster startProcesses(
      WorkloadDeployment deployment, Path directory, String cpuList, CollectorLog collectorLog)
      throws IOException, InterruptedException {
    Workload workload = deployment.workloadFile().workload();
    Path workloadFile =
        Files.writeString(
            directory.resolve("workload.yaml"), deployment.workloadFile().mergedText());
    Path baseFile = directory.resolve("base.yaml");
    deployment.baseFile().write(baseFile);
    Path stateDirectory = directory.resolve("servers");
    List<String> command =
        new ArrayList<>(
            List.of(
                "taskset",
                "--cpu-list",
                cpuList,
                getExecutable(),
                "up",
                "--workload",
                workloadFile.toString(),
                "--state-dir=" + stateDirectory,
                "--base-config=" + baseFile,
                "--mode=" + deployment.mode(),
                "--scale=" + workload.scale(),
                "--shards=" + deployment.shardCount(),
                "--min-instances="
                    + workload.services().stream()
                        .mapToInt(Workload.Service::instanceCount)
                        .min()
                        .orElseThrow()));
    if (hasCodecOption()) {
      command.add("--codec=" + deployment.codec());
    } else if (deployment.codec() != WorkloadCodec.PADDING) {
      throw new InvalidInputException(
          ("--server-build: %s has no --codec %s; pass --codec padding, or create a checkout with"
                  + " benchmarks/scripts/create-baseline.sh")
              .formatted(rootDirectory, deployment.codec()));
    }
    if (deployment.zoneRoundTrip().isPositive()) {
      command.add("--zone-round-trip=" + deployment.zoneRoundTrip());
    }
    Stream.concat(collectorLog.getJvmOptions().stream(), deployment.jvmOptions().stream())
        .forEach(option -> command.add("--jvm-option=" + option));
    runCommand(command);
    LocalCluster launcher = LocalCluster.open(stateDirectory);
    var isRunning = new AtomicBoolean(true);
    Runnable termination =
        () -> {
          if (isRunning.getAndSet(false)) {
            killProcesses(launcher);
          }
        };
    return new BenchCluster(launcher, collectorLog, List.of(), termination);
  }

  private String getExecutable() {
    return rootDirectory.resolve("bin/pulse").toAbsolutePath().toString();
  }

  /** A build without the option exchanges padding. */
  private boolean hasCodecOption() throws IOException, InterruptedException {
    return runCommand(List.of(getExecutable(), "up", "--help")).contains("--codec");
  }

  private String runCommand(List<String> command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    if (process.waitFor() != 0) {
      throw new IOException("pulse up of --server-build " + rootDirectory + " failed:\n" + output);
    }
    return output;
  }

  private static void killProcesses(LocalCluster launcher) {
    try (launcher) {
      for (ProcessConfig process : launcher.getConfig().getProcesses()) {
        launcher.killProcess(process.id());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
