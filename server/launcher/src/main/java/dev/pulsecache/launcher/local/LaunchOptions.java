package dev.pulsecache.launcher.local;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.Zones;
import dev.pulsecache.config.yaml.YamlNode;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * How the processes of a cluster are started. Kept in the state directory for later restarts.
 *
 * @param mainClassName a class on this JVM's classpath that takes {@code --config FILE --id ID}
 * @param cpuList the CPU affinity in {@code taskset} syntax, such as {@code 0-23}; empty for none.
 *     The zones of a cluster get equal, disjoint parts of it.
 * @param hosts only processes whose link address has one of these hosts are started; empty for all
 * @param jvmOptions appended after the default options and those of the cluster file
 */
public record LaunchOptions(
    String mainClassName, String cpuList, List<String> hosts, List<String> jvmOptions) {
  public static final LaunchOptions DEFAULT =
      new LaunchOptions("dev.pulsecache.launcher.ProcessMain", "", List.of(), List.of());

  public LaunchOptions withMainClass(Class<?> mainClass) {
    return new LaunchOptions(mainClass.getName(), cpuList, hosts, jvmOptions);
  }

  public LaunchOptions withCpuList(String cpuList) {
    return new LaunchOptions(mainClassName, cpuList, hosts, jvmOptions);
  }

  public LaunchOptions withHosts(List<String> hosts) {
    return new LaunchOptions(mainClassName, cpuList, hosts, jvmOptions);
  }

  public LaunchOptions withJvmOptions(List<String> jvmOptions) {
    return new LaunchOptions(mainClassName, cpuList, hosts, jvmOptions);
  }

  static LaunchOptions decode(YamlNode root) {
    return new LaunchOptions(
        root.get("main_class").asString(),
        root.get("cpu_list").asString(),
        root.get("hosts").asList(YamlNode::asString),
        root.get("jvm_options").asList(YamlNode::asString));
  }

  Map<String, Object> encode() {
    return Map.of(
        "main_class",
        mainClassName,
        "cpu_list",
        cpuList,
        "hosts",
        hosts,
        "jvm_options",
        jvmOptions);
  }

  /** Returns the cores to which {@code process} is pinned; empty if it is not. */
  List<Integer> listCores(Zones zones, ProcessConfig process) {
    List<Integer> cores = parseCpuList(cpuList);
    if (cores.isEmpty() || process.zone() == null) {
      return cores;
    }
    if (cores.size() < zones.getCount()) {
      throw new InvalidInputException(
          "each of %d zones needs its own core, but the servers have only the cores %s"
              .formatted(zones.getCount(), cores));
    }
    int index = zones.names().indexOf(process.zone());
    return cores.subList(
        index * cores.size() / zones.getCount(), (index + 1) * cores.size() / zones.getCount());
  }

  /** Returns the cores of a list of numbers and ranges, such as {@code 0-3,8}. */
  public static List<Integer> parseCpuList(String cpuList) {
    return Pattern.compile("(\\d+)(?:-(\\d+))?")
        .matcher(cpuList)
        .results()
        .flatMapToInt(
            range ->
                IntStream.rangeClosed(
                    Integer.parseInt(range.group(1)),
                    Integer.parseInt(range.group(range.group(2) == null ? 1 : 2))))
        .boxed()
        .toList();
  }

  boolean isLocal(ProcessConfig process) {
    return hosts.isEmpty() || hosts.contains(process.linkAddress().host());
  }
}
