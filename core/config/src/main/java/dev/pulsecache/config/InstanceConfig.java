package dev.pulsecache.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a service.
 *
 * @param httpAddress the address of the HTTP gateway; null unless the service is an entry service
 */
public record InstanceConfig(
    String id,
    String service,
    Address linkAddress,
    Address adminAddress,
    @Nullable Address httpAddress,
    @Nullable String zone)
    implements ProcessConfig {
  /** Creates an instance without a zone. */
  public InstanceConfig(
      String id,
      String service,
      Address linkAddress,
      Address adminAddress,
      @Nullable Address httpAddress) {
    this(id, service, linkAddress, adminAddress, httpAddress, null);
  }

  @Override
  public List<Address> getAddresses() {
    return httpAddress == null
        ? List.of(linkAddress, adminAddress)
        : List.of(linkAddress, adminAddress, httpAddress);
  }
}
