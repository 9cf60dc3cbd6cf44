package dev.pulsecache.config;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.config.yaml.YamlNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a service that serves gRPC.
 *
 * @param cacheableMethods the full names, such as {@code shop.Catalog/GetProduct}, of unary methods
 *     that have no side effects
 * @param ignoredMetadata lower-case names that neither the key nor a cacheable method gets
 * @param criticalitiesByMethod by the full name of a cacheable method
 * @param address where the sidecars of its callers send all other calls
 * @param trustedCalls the further members that the cacheable methods of a Java server may use
 * @param trustsClusterCertificates whether a Java server that requires client certificates serves
 *     its cacheable methods on links with TLS, which gives it hits. It is off by default because
 *     the server's own authorities do not apply there. Turn it on if every holder of a certificate
 *     of the cluster may call these methods. See journal/bugs/link-skips-client-certificate.md.
 */
public record GrpcConfig(
    Set<String> cacheableMethods,
    List<String> ignoredMetadata,
    Map<String, Criticality> criticalitiesByMethod,
    @Nullable Address address,
    List<String> trustedCalls,
    boolean trustsClusterCertificates) {
  /** The settings of a Java server whose service has no {@code grpc} section. */
  public static final GrpcConfig DEFAULT =
      new GrpcConfig(Set.of(), List.of(), Map.of(), null, List.of(), false);

  private static final String METHOD_PATTERN = "[\\w.]+/\\w+";
  private static final String METHOD_DESCRIPTION =
      "a full method name such as shop.Catalog/GetProduct";

  public Criticality getCriticality(String fullMethodName) {
    return criticalitiesByMethod.getOrDefault(fullMethodName, Criticality.NORMAL);
  }

  public GrpcConfig withIgnoredMetadata(List<String> names) {
    return new GrpcConfig(
        cacheableMethods,
        names,
        criticalitiesByMethod,
        address,
        trustedCalls,
        trustsClusterCertificates);
  }

  static GrpcConfig decode(YamlNode node) {
    YamlNode address = node.get("address");
    return new GrpcConfig(
        Set.copyOf(node.get("cacheable").asList(GrpcConfig::decodeMethodName)),
        node.get("ignored_metadata").asList(GrpcConfig::decodeMetadataName),
        SidecarConfig.decodeCriticalities(node, METHOD_PATTERN, METHOD_DESCRIPTION),
        address.isPresent() ? address.asScalar(Address::parse, Address.ofLoopback(0)) : null,
        node.get("trusted_calls").asList(YamlNode::asString),
        node.get("trust_cluster_certificates").orDefault(false).asBoolean());
  }

  /** Has no wildcard, which would also match a write or a stream that is added later. */
  private static String decodeMethodName(YamlNode node) {
    return SidecarConfig.decodeMatching(node, "/?" + METHOD_PATTERN, METHOD_DESCRIPTION)
        .replaceFirst("^/", "");
  }

  private static String decodeMetadataName(YamlNode node) {
    return SidecarConfig.decodeMatching(node, "[\\w.-]+", "a metadata name")
        .toLowerCase(Locale.ROOT);
  }
}
