package dev.pulsecache.spring.node;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/**
 * The {@code pulse.*} settings. Cluster-wide settings are in the cluster file.
 *
 * @param clusterFile the path of the cluster file, which is reloaded when it changes
 * @param instanceId this instance's id in that file
 * @param dataSource the bean name of the PostgreSQL primary's data source, or null to track none
 * @param poolSettings the session settings that its pool changes, such as {@code search_path}
 * @param cacheableHeaders the headers of calls between services that never hold a user's
 *     credentials
 * @param trustedCalls the members and fields outside the allowlist that cannot change a result
 * @param maxConcurrentRequests the HTTP requests in progress beyond which further ones get 503, or
 *     null for as many as fill a quarter of the heap
 */
@ConfigurationProperties("pulse")
public record PulseProperties(
    String clusterFile,
    String instanceId,
    @Nullable String dataSource,
    @DefaultValue Set<String> poolSettings,
    @DefaultValue Set<String> cacheableHeaders,
    @DefaultValue List<String> trustedCalls,
    @Nullable Integer maxConcurrentRequests) {
  public PulseProperties {
    requireNonNull(clusterFile, "pulse.cluster-file is required unless pulse.enabled is false");
    requireNonNull(instanceId, "pulse.instance-id is required unless pulse.enabled is false");
    if (maxConcurrentRequests != null && maxConcurrentRequests < 1) {
      throw new IllegalArgumentException(
          "pulse.max-concurrent-requests is " + maxConcurrentRequests + ", but must be at least 1");
    }
  }
}
