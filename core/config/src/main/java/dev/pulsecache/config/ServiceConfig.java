package dev.pulsecache.config;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One service. Its members are given by exactly one of {@code localInstanceCount}, {@code
 * instances} and {@code dns}.
 *
 * @param entry whether its instances serve clients over HTTP
 * @param localInstanceCount a count that the local launcher replaces by {@code instances} before it
 *     starts a process, so always zero in a running process
 * @param localHttpPort with a count, the HTTP port of the first instance, or zero for any free port
 * @param sidecar null unless the instances are sidecars of an HTTP application
 * @param grpc null unless the service has a {@code grpc} section
 */
public record ServiceConfig(
    String name,
    boolean entry,
    int localInstanceCount,
    int localHttpPort,
    List<InstanceConfig> instances,
    @Nullable DnsConfig dns,
    @Nullable SidecarConfig sidecar,
    @Nullable GrpcConfig grpc) {
  /**
   * Returns the listed instances, or looks them up, which blocks. A name without an address stands
   * for itself, and shows as an instance that does not answer.
   */
  public List<InstanceConfig> resolveInstances() {
    DnsConfig dnsConfig = dns;
    return dnsConfig == null
        ? instances
        : resolveHosts(dnsConfig.name()).stream()
            .map(host -> dnsConfig.createInstance(host + ":" + dnsConfig.linkPort(), name, host))
            .toList();
  }

  private static List<String> resolveHosts(String name) {
    try {
      return Stream.of(InetAddress.getAllByName(name)).map(InetAddress::getHostAddress).toList();
    } catch (UnknownHostException e) {
      return List.of(name);
    }
  }
}
