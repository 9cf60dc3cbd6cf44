package dev.pulsecache.config;

/**
 * Membership by DNS: each address of {@code name} is one instance, and all use the same ports.
 *
 * @param httpPort zero unless the service is an entry service
 */
public record DnsConfig(String name, int linkPort, int adminPort, int httpPort) {
  /** Returns the instance that listens on {@code host}. */
  public InstanceConfig createInstance(String id, String service, String host) {
    return new InstanceConfig(
        id,
        service,
        new Address(host, linkPort),
        new Address(host, adminPort),
        httpPort == 0 ? null : new Address(host, httpPort));
  }
}
