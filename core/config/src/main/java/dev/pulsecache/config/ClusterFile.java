package dev.pulsecache.config;

import dev.pulsecache.config.yaml.YamlFiles;
import dev.pulsecache.config.yaml.YamlNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A valid cluster file: the YAML document and the {@link ClusterConfig} that it decodes to. Edits
 * apply to the document, so a new field needs no code for writing. Immutable. Every factory method
 * and edit throws {@link InvalidInputException} with all of the document's errors.
 */
public final class ClusterFile {
  private final Map<String, Object> document;
  private final ClusterConfig config;

  private final @Nullable Path source;

  private ClusterFile(YamlNode root, @Nullable Path source) {
    this.source = source;
    this.config =
        ClusterDecoder.decodeCluster(root, source == null ? "" : StateDirectoryId.readId(source));
    this.document = copyMapping(root.toPlainValue());
  }

  public static ClusterFile read(Path file) {
    return YamlFiles.read(List.of(file), root -> new ClusterFile(root, file));
  }

  /** Reads a file from which a process can run: one with no instance or shard counts. */
  public static ClusterFile readResolved(Path file) {
    return YamlFiles.read(
        List.of(file),
        root -> {
          var clusterFile = new ClusterFile(root, file);
          MembershipCodec.rejectCounts(root, clusterFile.config);
          return clusterFile;
        });
  }

  /** Parses YAML text. Relative paths start at the working directory. */
  public static ClusterFile parse(String text) {
    return YamlFiles.parse("cluster", text, root -> new ClusterFile(root, null));
  }

  /** Decodes a tree of maps, lists, strings, numbers and booleans with the file's field names. */
  public static ClusterFile of(Map<String, ?> document) {
    return parse(YamlFiles.format(document));
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /**
   * Returns the configuration that a process would read if this file were written to {@code file}.
   */
  public ClusterConfig getConfigAt(Path file) {
    return YamlFiles.parse(
            "cluster", YamlFiles.format(document), root -> new ClusterFile(root, file))
        .config;
  }

  /** Returns the path from which this file was read, or null if it was parsed or edited. */
  public @Nullable Path getSource() {
    return source;
  }

  /** Returns a copy in which one top-level field has {@code value}. */
  public ClusterFile withField(String name, Object value) {
    Map<String, Object> copy = copyMapping(document);
    copy.put(name, value);
    return of(copy);
  }

  /** Returns a copy without the top-level field {@code name}. */
  public ClusterFile withoutField(String name) {
    Map<String, Object> copy = copyMapping(document);
    copy.remove(name);
    return of(copy);
  }

  /**
   * Returns a copy that states {@code store.initial_shards}, so that its shard count may change.
   */
  public ClusterFile withInitialShardCount(int shardCount) {
    Map<String, Object> store = copyMapping(document.get("store"));
    store.put("initial_shards", shardCount);
    return withField("store", store);
  }

  /** Returns a copy that lists exactly these processes, in place of its counts and lists. */
  public ClusterFile withProcesses(List<? extends ProcessConfig> processes) {
    Map<String, Object> services = copyMapping(document.get("services"));
    for (ServiceConfig service : config.services().values()) {
      if (service.discovery() == null) {
        Map<String, Object> fields = copyMapping(services.get(service.name()));
        fields.remove("http_port");
        fields.put("instances", MembershipCodec.encodeInstances(service.name(), processes));
        services.put(service.name(), fields);
      }
    }
    Map<String, Object> store = copyMapping(document.get("store"));
    store.remove("replicas");
    store.put("shards", MembershipCodec.encodeShards(processes));
    Map<String, Object> copy = copyMapping(document);
    copy.put("services", services);
    copy.put("store", store);
    return of(copy);
  }

  /** Returns a copy in which {@code function} has replaced each path. */
  public ClusterFile mapPaths(UnaryOperator<Path> function) {
    return of(copyMapping(YamlFiles.mapPaths(document, function)));
  }

  /** Replaces {@code file} atomically, so that a watcher never reads a part. Paths are absolute. */
  public void write(Path file) throws IOException {
    YamlFiles.write(file, document);
  }

  private static Map<String, Object> copyMapping(@Nullable Object value) {
    Map<String, Object> copy = new LinkedHashMap<>();
    if (value instanceof Map<?, ?> mapping) {
      mapping.forEach((name, field) -> copy.put(name.toString(), field));
    }
    return copy;
  }
}
