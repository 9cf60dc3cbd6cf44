package dev.pulsecache.launcher.local;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.determinism.ApplicationCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Builds the command line of a cluster process, with JVM options that suit many per machine.
 * journal/jvm-settings.md has the measurements.
 */
public final class JvmCommand {
  private static final List<String> DEFAULT_OPTIONS =
      List.of(
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dio.netty.channel.epoll.epollWaitThreshold=0",
          "-Djdk.trackAllThreads=false",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+UseTransparentHugePages",
          "-XX:-UsePerfData",
          "-XX:MetaspaceSize=128m",
          "-XX:CICompilerCount=2");

  /**
   * Smaller compilations, started sooner, for processes that outnumber the cores. They save a third
   * of the compiler's CPU time, and cost a saturated gateway 7% of its throughput.
   *
   * <p>The scaling applies to every threshold, so those of C2 are four times their defaults. Lower
   * ones make C2 compile code that only a start or a fault runs, from a short profile. See
   * journal/request-cpu.md.
   */
  private static final List<String> SHARED_CORE_OPTIONS =
      List.of(
          "-XX:CompileThresholdScaling=0.25",
          "-XX:Tier4InvocationThreshold=20000",
          "-XX:Tier4MinInvocationThreshold=2400",
          "-XX:Tier4CompileThreshold=60000",
          "-XX:Tier4BackEdgeThreshold=160000",
          "-XX:MaxInlineLevel=5",
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=1000");

  /**
   * C2 omits the branches and types that have not occurred yet, so a fault discards compiled hot
   * methods just when they are needed. With a trap limit of 1, it stops doing so in a method that
   * has been discarded once, and in the callers that inline it. A limit of 0 halves the compiling
   * after a fault, but disables intrinsics, which makes warm code 10% slower. Set it where faults
   * matter more than that. See journal/request-cpu.md.
   */
  private static final List<String> SPECULATION_OPTIONS =
      List.of(
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:PerMethodTrapLimit=1",
          "-XX:PerBytecodeTrapLimit=1",
          "-XX:-UseTypeSpeculation");

  private JvmCommand() {}

  /** Returns the command that runs {@code process} on this JVM's JDK. */
  public static List<String> build(
      Path clusterFile, ClusterConfig config, ProcessConfig process, LaunchOptions options) {
    List<String> userOptions = new ArrayList<>(listMemoryOptionsOfEnvironment());
    userOptions.addAll(config.jvmOptions());
    userOptions.addAll(options.jvmOptions());

    List<String> command = new ArrayList<>();
    List<Integer> cores = options.listCores(config.zones(), process);
    if (!cores.isEmpty()) {
      command.addAll(
          List.of(
              "taskset",
              "--cpu-list",
              cores.stream().map(String::valueOf).collect(Collectors.joining(","))));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(DEFAULT_OPTIONS);
    command.add("-javaagent:" + ApplicationCode.getAgentJar());
    command.addAll(SPECULATION_OPTIONS);
    int coreCount = Runtime.getRuntime().availableProcessors();
    long processCount = Math.max(1, countProcessesOnHost(config, process));
    var heap =
        HeapOptions.select(
            config.memory(), process, userOptions, MachineMemory.read(), processCount);
    if (processCount > coreCount) {
      command.addAll(SHARED_CORE_OPTIONS);
      if (!cores.isEmpty()) {
        // The JVM would otherwise count the cores of the calling thread, which may have fewer.
        command.add("-XX:ActiveProcessorCount=" + cores.size());
      }
    }
    command.addAll(
        CollectorOptions.listOptions(userOptions, heap.initialBytes(), coreCount, processCount));
    command.addAll(heap.limitOptions());
    command.addAll(userOptions);
    command.addAll(List.of("-cp", getClassPath(options), options.mainClassName()));
    command.addAll(List.of("--config", clusterFile.toString(), "--id", process.id()));
    return command;
  }

  /** The JVM reads these variables too, but a default on the command line would override them. */
  private static List<String> listMemoryOptionsOfEnvironment() {
    return Stream.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS")
        .flatMap(name -> Stream.of(System.getenv().getOrDefault(name, "").split("\\s+", -1)))
        .filter(option -> option.matches("-Xm[nsx].*|-XX:(\\+Use\\w+GC|\\w+(HeapSize|RAM\\w*)=.*)"))
        .toList();
  }

  /** A production process gets only the product, which bin/pulse names, and none of the tools. */
  private static String getClassPath(LaunchOptions options) {
    String classPath = System.getProperty("java.class.path");
    return options.mainClassName().equals(LaunchOptions.DEFAULT.mainClassName())
        ? System.getProperty("pulse.productJar", classPath)
        : classPath;
  }

  private static long countProcessesOnHost(ClusterConfig config, ProcessConfig process) {
    String host = process.linkAddress().host();
    return config.getProcesses().stream()
        .filter(other -> other.linkAddress().host().equals(host))
        .count();
  }
}
