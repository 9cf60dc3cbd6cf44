package dev.pulsecache.config;

import static dev.pulsecache.config.ShardConfig.MAX_REPLICA_COUNT;
import static dev.pulsecache.config.ShardConfig.MIN_REPLICA_COUNT;
import static dev.pulsecache.config.StoreConfig.MAX_SHARD_COUNT;

import dev.pulsecache.config.StoreConfig.ShardCreation;
import dev.pulsecache.config.yaml.YamlNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Decodes, validates and encodes the {@code services} and {@code store} of one cluster file. */
final class MembershipCodec {
  static final String NAME_RULE = "a name of at most 128 ASCII letters, digits, \"_\" and \"-\"";
  private static final Pattern NAME = Pattern.compile("\\w[\\w-]{0,127}");
  private static final Pattern KUBERNETES_NAME =
      Pattern.compile("[a-z0-9]([-a-z0-9]{0,61}[a-z0-9])?");
  private static final int MAX_LOCAL_INSTANCE_COUNT = 10_000;

  private final SecurityConfig security;
  private final ZoneDecoder zones;
  private final Set<String> ids = new HashSet<>();

  /** The id of the process that uses each address, and each data directory of each host. */
  private final Map<Object, String> resourceOwners = new HashMap<>();

  MembershipCodec(SecurityConfig security, ZoneDecoder zones) {
    this.zones = zones;
    this.security = security;
  }

  /** Names become file names, URL path segments and metric labels. */
  static void checkName(YamlNode node, String name) {
    if (!isName(name)) {
      node.reportError("expected " + NAME_RULE);
    }
  }

  static boolean isName(String text) {
    return NAME.matcher(text).matches();
  }

  static void rejectCounts(YamlNode root, ClusterConfig config) {
    String message = "expected a list with addresses; only pulse up accepts a count";
    for (ServiceConfig service : config.services().values()) {
      if (service.localInstanceCount() > 0) {
        root.get("services").get(service.name()).get("instances").reportError(message);
      }
    }
    if (config.store().shardCount() > config.store().shards().size()) {
      root.get("store").get("shards").reportError(message);
    }
  }

  Map<String, ServiceConfig> decodeServices(YamlNode node) {
    Map<String, ServiceConfig> services = new LinkedHashMap<>();
    node.asMap().forEach((name, service) -> services.put(name, decodeService(name, service)));
    return Collections.unmodifiableMap(services);
  }

  StoreConfig decodeStore(YamlNode node) {
    YamlNode shardsNode = node.get("shards");
    List<ShardConfig> shards = shardsNode.isList() ? decodeShards(shardsNode) : List.of();
    int shardCount =
        shardsNode.isList() ? shards.size() : shardsNode.orDefault(1).asInt(0, MAX_SHARD_COUNT);
    YamlNode initialNode = node.get("initial_shards");
    YamlNode recordNode = node.get("sync_record_directory");
    return new StoreConfig(
        shardCount,
        decodeReplicaCount(node.get("replicas"), shards),
        initialNode.isPresent() ? initialNode.asInt(1, MAX_SHARD_COUNT) : shardCount,
        initialNode.isPresent(),
        shards,
        decodeCreation(node.get("allow_creation")),
        recordNode.isPresent() ? recordNode.asPath() : null);
  }

  private int decodeReplicaCount(YamlNode node, List<ShardConfig> shards) {
    if (!shards.isEmpty()) {
      if (node.isPresent()) {
        node.reportError("expected either this count or a list in store.shards, found both");
      }
      return shards.getFirst().replicas().size();
    }
    int defaultCount =
        zones.getZoneCount() >= MIN_REPLICA_COUNT ? MAX_REPLICA_COUNT : MIN_REPLICA_COUNT;
    return node.orDefault(defaultCount).asScalar(MembershipCodec::parseReplicaCount, defaultCount);
  }

  private static int parseReplicaCount(String text) {
    return switch (text) {
      case "3" -> MIN_REPLICA_COUNT;
      case "5" -> MAX_REPLICA_COUNT;
      default -> throw new IllegalArgumentException("expected 3 or 5");
    };
  }

  private static ShardCreation decodeCreation(YamlNode node) {
    if (!node.isPresent()) {
      return ShardCreation.BY_LAUNCHER;
    }
    return node.asBoolean() ? ShardCreation.BY_ANY_START : ShardCreation.NEVER;
  }

  private List<ShardConfig> decodeShards(YamlNode shardsNode) {
    List<ShardConfig> shards = new ArrayList<>();
    for (YamlNode shard : shardsNode.asList()) {
      int index = shards.size();
      YamlNode replicasNode = shard.get("replicas").require();
      List<ReplicaConfig> replicas = replicasNode.asList(replica -> decodeReplica(index, replica));
      if (replicas.size() != MIN_REPLICA_COUNT && replicas.size() != MAX_REPLICA_COUNT) {
        replicasNode.reportError("expected 3 or 5 replicas, found " + replicas.size());
      }
      shards.add(new ShardConfig(index, replicas));
    }
    return List.copyOf(shards);
  }

  static List<Object> encodeInstances(String service, List<? extends ProcessConfig> processes) {
    List<Object> instances = new ArrayList<>();
    for (ProcessConfig process : processes) {
      if (process instanceof InstanceConfig instance && instance.service().equals(service)) {
        Map<String, String> fields = encodeProcess(instance);
        if (instance.httpAddress() != null) {
          fields.put("http", instance.httpAddress().toString());
        }
        instances.add(fields);
      }
    }
    return instances;
  }

  static List<?> encodeShards(List<? extends ProcessConfig> processes) {
    Map<Integer, List<Object>> shards = new TreeMap<>();
    for (ProcessConfig process : processes) {
      if (process instanceof ReplicaConfig replica) {
        Map<String, String> fields = encodeProcess(replica);
        fields.put("raft", replica.raftAddress().toString());
        fields.put("data_directory", replica.dataDirectory().toString());
        shards.computeIfAbsent(replica.shardIndex(), _ -> new ArrayList<>()).add(fields);
      }
    }
    return shards.values().stream().map(replicas -> Map.of("replicas", replicas)).toList();
  }

  private static Map<String, String> encodeProcess(ProcessConfig process) {
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("id", process.id());
    if (process.zone() != null) {
      fields.put("zone", process.zone());
    }
    fields.put("link", process.linkAddress().toString());
    fields.put("admin", process.adminAddress().toString());
    return fields;
  }

  private ServiceConfig decodeService(String name, YamlNode node) {
    checkName(node, name);
    boolean entry = node.get("entry").orDefault(false).asBoolean();
    YamlNode instancesNode = node.get("instances");
    YamlNode dnsNode = node.get("dns");
    YamlNode kubernetesNode = node.get("kubernetes");
    List<String> sourceFields =
        Stream.of("instances", "dns", "kubernetes")
            .filter(field -> node.get(field).isPresent())
            .toList();
    if (sourceFields.size() > 1) {
      node.get(sourceFields.getFirst())
          .reportError(
              "expected either %s or %s, found both"
                  .formatted(sourceFields.get(0), sourceFields.get(1)));
    }
    int localInstanceCount = 0;
    int localHttpPort = 0;
    List<InstanceConfig> instances = List.of();
    DiscoveryConfig discovery = null;
    if (dnsNode.isPresent()) {
      var source = new DiscoveryConfig.DnsName(dnsNode.get("name").asString());
      discovery = decodeDiscovery(source, entry, dnsNode);
    } else if (kubernetesNode.isPresent()) {
      var source =
          new DiscoveryConfig.KubernetesService(
              decodeKubernetesName(kubernetesNode.get("namespace")),
              decodeKubernetesName(kubernetesNode.get("name")));
      discovery = decodeDiscovery(source, entry, kubernetesNode);
    } else if (instancesNode.isList()) {
      instances = instancesNode.asList(instance -> decodeInstance(name, entry, instance));
    } else {
      localInstanceCount = instancesNode.orDefault(1).asInt(1, MAX_LOCAL_INSTANCE_COUNT);
      if (entry) {
        int maxFirstPort = Address.MAX_PORT + 1 - localInstanceCount;
        localHttpPort = node.get("http_port").orDefault(0).asInt(0, maxFirstPort);
      }
      for (int index = 0; index < localInstanceCount; index++) {
        String id = name + "-" + index;
        if (!ids.add(id)) {
          instancesNode.reportError("another process has the id " + id);
        }
        if (localHttpPort != 0) {
          claimResource(node.get("http_port"), Address.ofLoopback(localHttpPort + index), id);
        }
      }
    }
    YamlNode sidecar = node.get("sidecar");
    YamlNode grpc = node.get("grpc");
    return new ServiceConfig(
        name,
        entry,
        localInstanceCount,
        localHttpPort,
        instances,
        discovery,
        sidecar.isPresent() ? SidecarConfig.decode(sidecar) : null,
        grpc.isPresent() ? GrpcConfig.decode(grpc) : null);
  }

  private DiscoveryConfig decodeDiscovery(
      DiscoveryConfig.Source source, boolean entry, YamlNode node) {
    var discovery =
        new DiscoveryConfig(
            source,
            node.get("link_port").asInt(1, Address.MAX_PORT),
            node.get("admin_port").asInt(1, Address.MAX_PORT),
            entry ? node.get("http_port").asInt(1, Address.MAX_PORT) : 0);
    checkTransportSecurity(node.get("name"), false);
    return discovery;
  }

  private static String decodeKubernetesName(YamlNode node) {
    String name = node.asString();
    if (!KUBERNETES_NAME.matcher(name).matches()) {
      node.reportError(
          "expected a Kubernetes name of at most 63 lowercase letters, digits and \"-\"");
    }
    return name;
  }

  private InstanceConfig decodeInstance(String service, boolean entry, YamlNode node) {
    String id = decodeId(node.get("id"));
    YamlNode http = node.get("http");
    if (!entry && http.isPresent()) {
      http.reportError("only a service with entry: true has an http address");
    }
    return new InstanceConfig(
        id,
        service,
        decodeAddress(id, node.get("link")),
        decodeAddress(id, node.get("admin")),
        entry ? decodeAddress(id, http) : null,
        zones.decodeZone(node.get("zone")));
  }

  private ReplicaConfig decodeReplica(int shardIndex, YamlNode node) {
    String id = decodeId(node.get("id"));
    Address link = decodeAddress(id, node.get("link"));
    YamlNode directoryNode = node.get("data_directory");
    Path dataDirectory = directoryNode.asPath();
    claimResource(directoryNode, List.of(link.host(), dataDirectory), id);
    return new ReplicaConfig(
        id,
        shardIndex,
        link,
        decodeAddress(id, node.get("raft")),
        decodeAddress(id, node.get("admin")),
        dataDirectory,
        zones.decodeZone(node.get("zone")));
  }

  private String decodeId(YamlNode node) {
    String id = node.asString();
    checkName(node, id);
    if (!ids.add(id)) {
      node.reportError("another process has the same id");
    }
    return id;
  }

  private Address decodeAddress(String id, YamlNode node) {
    Address address = node.asScalar(Address::parse, Address.ofLoopback(0));
    claimResource(node, address, id);
    checkTransportSecurity(node, address.isLoopback());
    return address;
  }

  private void claimResource(YamlNode node, Object resource, String id) {
    String owner = resourceOwners.putIfAbsent(resource, id);
    if (owner != null) {
      node.reportError("already used by " + owner);
    }
  }

  private void checkTransportSecurity(YamlNode node, boolean loopback) {
    if (!loopback && security.tls() == null && !security.allowPlaintext()) {
      node.reportError(
          "an address other than loopback needs security.tls or security.allow_plaintext: true");
    }
  }
}
