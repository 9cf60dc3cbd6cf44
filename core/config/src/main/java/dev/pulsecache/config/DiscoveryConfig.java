package dev.pulsecache.config;

import org.jspecify.annotations.Nullable;

/**
 * Where the instances of a service that the cluster file does not list are found. All of them use
 * the same ports.
 *
 * @param httpPort zero unless the service is an entry service
 */
public record DiscoveryConfig(Source source, int linkPort, int adminPort, int httpPort) {
  public sealed interface Source {}

  /** Each address of {@code name} is one instance. */
  public record DnsName(String name) implements Source {}

  /** Each pod of this Kubernetes Service is one instance, with the id {@code SERVICE-POD}. */
  public record KubernetesService(String namespace, String name) implements Source {}

  /** Returns the instance that listens on {@code host}. */
  public InstanceConfig createInstance(
      String id, String service, String host, @Nullable String zone) {
    return new InstanceConfig(
        id,
        service,
        new Address(host, linkPort),
        new Address(host, adminPort),
        httpPort == 0 ? null : new Address(host, httpPort),
        zone);
  }
}
