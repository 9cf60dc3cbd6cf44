package dev.pulsecache.config;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.config.yaml.YamlNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a service whose instances are sidecars of an HTTP application.
 *
 * @param applicationPort the loopback port on which the application listens
 * @param proxyPort the loopback port of the outbound proxy, store and PostgreSQL operations
 * @param grpcProxyPort the loopback port for the application's gRPC calls, or zero for none
 * @param cacheablePaths path patterns in which {@code *} is one segment and {@code **} any suffix
 * @param cacheablePosts path patterns for which POST is a read, whose key includes the body
 * @param constantPaths path patterns whose responses are cached even with no tracked input
 * @param ignoredHeaders request headers that neither the key nor the application gets
 * @param trustedProxies the clients of an entry sidecar whose forwarding headers are kept
 * @param allowedOrigins other origins whose pages may write through an entry sidecar
 * @param criticalitiesByPath by path pattern, in the order of the file; the first match applies
 * @param allowMissingContext whether an outbound request without {@code Pulse-Context} is forwarded
 *     instead of refused, so that an application works before it propagates the header. It is off
 *     by default because each such request makes every request in progress uncacheable. Turn it on
 *     while migrating an application. See journal/sidecar.md.
 * @param partitionPartCounts by store table, the number of key parts that select the shard
 */
public record SidecarConfig(
    int applicationPort,
    int proxyPort,
    int grpcProxyPort,
    List<String> cacheablePaths,
    List<String> cacheablePosts,
    List<String> constantPaths,
    List<String> ignoredHeaders,
    List<AddressRange> trustedProxies,
    List<String> allowedOrigins,
    Map<String, Criticality> criticalitiesByPath,
    boolean allowMissingContext,
    Map<String, Integer> partitionPartCounts,
    @Nullable String postgresUrl) {
  private static final int MAX_PARTITION_PART_COUNT = 100;
  private static final String PATH_PATTERN = "/[!-~&&[^?#]]*";
  private static final String PATH_DESCRIPTION = "a path such as /products/*";

  static SidecarConfig decode(YamlNode node) {
    Map<String, Integer> partCounts = new HashMap<>();
    node.get("partition_parts")
        .asMap()
        .forEach((table, count) -> partCounts.put(table, count.asInt(0, MAX_PARTITION_PART_COUNT)));
    YamlNode url = node.get("postgres_url");
    return new SidecarConfig(
        node.get("application_port").asInt(1, Address.MAX_PORT),
        node.get("proxy_port").asInt(1, Address.MAX_PORT),
        node.get("grpc_proxy_port").orDefault(0).asInt(0, Address.MAX_PORT),
        node.get("cacheable").asList(SidecarConfig::decodePathPattern),
        node.get("cacheable_posts").asList(SidecarConfig::decodePathPattern),
        node.get("constant").asList(SidecarConfig::decodePathPattern),
        node.get("ignored_headers")
            .asList(name -> decodeMatching(name, "[\\w-]+", "a header name")),
        node.get("trusted_proxies")
            .asList(range -> range.asScalar(AddressRange::parse, AddressRange.parse("::"))),
        node.get("allowed_origins")
            .asList(
                origin ->
                    decodeMatching(
                        origin,
                        "\\*|[a-z][a-z0-9+.-]*://[^/*A-Z\\s]+",
                        "* or a lower-case origin such as https://shop.example")),
        decodeCriticalities(node, PATH_PATTERN, PATH_DESCRIPTION),
        node.get("allow_missing_context").orDefault(false).asBoolean(),
        Map.copyOf(partCounts),
        url.isPresent() ? url.asString() : null);
  }

  private static String decodePathPattern(YamlNode node) {
    return decodeMatching(node, PATH_PATTERN, PATH_DESCRIPTION);
  }

  /** Decodes the field {@code criticality} of a section, whose keys must match {@code pattern}. */
  static Map<String, Criticality> decodeCriticalities(
      YamlNode section, String pattern, String description) {
    Map<String, Criticality> criticalities = new LinkedHashMap<>();
    section
        .get("criticality")
        .asMap()
        .forEach(
            (key, value) -> {
              if (!key.matches(pattern)) {
                value.reportError("expected the field's name to be " + description);
              }
              criticalities.put(key, value.asEnum(Criticality.class));
            });
    return Collections.unmodifiableMap(criticalities);
  }

  static String decodeMatching(YamlNode node, String pattern, String description) {
    String text = node.asString();
    if (!text.matches(pattern)) {
      node.reportError("expected " + description);
    }
    return text;
  }
}
