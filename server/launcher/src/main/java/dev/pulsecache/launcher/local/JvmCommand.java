package dev.pulsecache.launcher.local;

import com.sun.management.OperatingSystemMXBean;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.protocol.MemoryLimits;
import java.lang.management.ManagementFactory;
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
  /** Heap for everything outside the budgets: requests in flight, stacks and application data. */
  private static final long BASE_HEAP_BYTES = 256 << 20;

  private static final long MIN_INITIAL_HEAP_BYTES = 32 << 20;
  private static final long MAX_INITIAL_HEAP_BYTES = 256 << 20;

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
   */
  private static final List<String> SHARED_CORE_OPTIONS =
      List.of(
          "-XX:CompileThresholdScaling=0.25",
          "-XX:MaxInlineLevel=5",
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=1000");

  /**
   * By default, C2 omits the branches that have not run yet. A first invalidation or a fault then
   * discards the compiled hot methods just when they are needed. Without branch profiles, it
   * compiles all of them. A trap limit of 0 would too, but it also disables intrinsics, which costs
   * 7% of the CPU time. See journal/default-codec-goodput.md.
   */
  private static final List<String> NO_SPECULATION_OPTIONS =
      List.of(
          "-XX:+UnlockDiagnosticVMOptions", "-XX:-C1ProfileBranches", "-XX:-UseTypeSpeculation");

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
    command.addAll(NO_SPECULATION_OPTIONS);
    int coreCount = Runtime.getRuntime().availableProcessors();
    long processCount = Math.max(1, countProcessesOnHost(config, process));
    boolean hasHeapLimit =
        userOptions.stream().anyMatch(option -> option.matches("-Xmx.*|-XX:Max(HeapSize|RAM).*"));
    long initialHeapBytes =
        hasHeapLimit ? MIN_INITIAL_HEAP_BYTES : getInitialHeapBytes(config.memory(), processCount);
    if (processCount > coreCount) {
      command.addAll(SHARED_CORE_OPTIONS);
      if (process.linkAddress().isLoopback()) {
        command.add("-Dpulse.coreTable=/dev/shm/pulse-cores-" + System.getProperty("user.name"));
        // Code on a pinned event loop would otherwise count one processor.
        command.add("-XX:ActiveProcessorCount=" + (cores.isEmpty() ? coreCount : cores.size()));
      }
    }
    command.addAll(
        CollectorOptions.listOptions(userOptions, initialHeapBytes, coreCount, processCount));
    // A replica keeps the JVM's default limit, because no budget bounds the data that it stores.
    if (process instanceof InstanceConfig && !hasHeapLimit) {
      command.add("-Xmx" + (getHeapBytes(config.memory()) >> 20) + "m");
    }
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

  /**
   * The initial heap becomes resident at start-up. The processes of a host take at most a quarter
   * of its memory in this way.
   */
  private static long getInitialHeapBytes(MemoryLimits memory, long processCount) {
    long hostBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long budgetBytes = memory.resultBytes() + memory.dependencyBytes();
    return Math.clamp(
        Math.min(budgetBytes, hostBytes / 4 / processCount),
        MIN_INITIAL_HEAP_BYTES,
        MAX_INITIAL_HEAP_BYTES);
  }

  private static long getHeapBytes(MemoryLimits memory) {
    return BASE_HEAP_BYTES + (memory.resultBytes() + memory.dependencyBytes()) * 3 / 2;
  }
}
