package dev.pulsecache.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One service. Its members are given by exactly one of {@code localInstanceCount}, {@code
 * instances} and {@code discovery}.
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
    @Nullable DiscoveryConfig discovery,
    @Nullable SidecarConfig sidecar,
    @Nullable GrpcConfig grpc) {
  /** Returns whether the instances are the pods of a Kubernetes Service. */
  public boolean isOnKubernetes() {
    return discovery != null && discovery.source() instanceof DiscoveryConfig.KubernetesService;
  }
}
